# A forced removal counted from its signature, not from its publication

Found by a model tester of billing, in the code.

## How it showed

After `fleet retire --force --no-publish`, a member lost its unreported energy between the signature and a late publication.
With a fast clock, it was paid for energy after its removal.

## Cause

The only known time was that of the signing host.

## Fix

Every command that publishes such a revision in another interval than its signed one adds an empty revision at the fleet time,
which names the revisions that the gateways lacked. The close pays unreported energy up to the newest such record of the removal.
The newest counts, because an earlier attempt may have failed.

Tests: `unreported_energy_counts_until_the_publication_of_the_removal`, `forced_removal_is_dated_by_its_publication`.

## Cost

One more revision in that case. A removal that reaches the gateways only as a manifest file keeps its signed time.
