# Migrating a ledger

## Problem

A first-version ledger ends with positions that its saved records do not cover: pending records, which are
mostly mask, and a carried balance. In the fixture, site 0 has pending records of 46.8, -75.7 and 29.9 kWh, and an
unsaved balance of 1.0 kWh. Its meter has also counted on since its last statement.

## Where the new tables go

| Option | For | Against |
|---|---|---|
| A second file | The old file is never written | A backup needs both. The old binary would run on, and bill the same energy again |
| The same file, with `user_version` 2 | One transaction, one backup; the old binary refuses it | Damage to the file takes both histories |

I chose the same file. The tables are added with the first commit, so opening alone changes nothing. A corrupt
ledger is normally renamed and fetched again, but one whose old summary is damaged before its migration stops
the site: the first opening receipt wins for good, and would lack the balance.

## Which registers

The plan was "the last statement's registers". A statement holds none for its interval's end. It holds a
checkpoint from some seconds later, whose registers and cumulative energy agree with each other. Starting from those
registers alone would lose the seconds in between, so the opening balance is

    positions - saved records + (the checkpoint's metered energy - the statements' metered energy)

The newer file `checkpoint` is not needed, because the registers count on. It is also absent from backups.

## One close for both versions

Closing the old part and the new part separately is right in sum. But if a record was saved at one end only, the
first close pays a mask and the second takes it back, and the second may withhold it as beyond the rating. So
`ledger sign` writes both statements for that month, and the close adds them per member before it checks anything.

I measured both on a fleet of 40 sites that the released binary ran and that was stopped in the middle of a
clearing, at 1.00 per kWh. With the old statements, every site's bills matched its simulated meter within 0.96 Wh, and
every amount matched the share rule within 0.52 cents. Without them, 14 of the 40 honest members were withheld.

## Reading the old format

Borsh has no field tags, so every field of the summary must be declared, read or not: 225 lines in place of the
old crate. The fixture is what the released binary wrote, and the expected values are its own output.

## Closing the months of release 0.1.0

These months need the file from `ledger sign` of everyone who was a member in that month. Each is paid its own saved
total. If the two ends of a link differ, both are `disputed` and the pool holds the difference. The weights are
the last capacities under that release. It dated no change, so `--operator-payment` needs `--final` if one of them may be later than the start of the month.
That release masked its records, so a clearing that it left unfinished moves large amounts between that month and the month of the upgrade. The sum of both is right after `--final` and `--accept ID`.
A site without a record in the month owed no share of the work. If it may have joined later, `--final` pays it no operator share, and `--accept ID` pays it that of a member.

For the month of the upgrade, pass those files together with `--with-gateways`. Members sign them after
their sites have migrated. One that is removed before it migrates is paid its saved total.
Release 0.2.0 did not record an upgrade, so the first month of a fleet whose manifest it changed before the first start needs the files too.
If that fleet never ran 0.1.0, one file and `--final` suffice.
A site that has lost records of release 0.1.0 fetches them from its neighbors, if it still has its key of that time. It signs the month afterward. Until then, or if no copy is left:

| The site | `status` | `--accept ID` pays |
|---|---|---|
| Lost them after its migration | `missing` | The sum of its neighbors' copies, which omits any record that only it had saved |
| Migrated from an old backup | `disputed` | What it states, which omits its share of the time since the backup |
| Migrated without them, and was stopped or cut off in the last intervals of that release | `disputed` | What it has fetched, which is exact if it was stopped, and otherwise omits its share of those intervals |
