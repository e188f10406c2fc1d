# Energy that no register holds

[Adjustments](adjustments.md) have since replaced the waits and the votes that this describes.

## Problem

Eight of 10,000 campaign seeds lost 0.5 to 4.8 kWh of metered energy at one site. A reset destroys what
the register has counted since the last reading, which is more after a power loss or a wipe (888, 8381,
9375, 9897). A rollover was treated as a reset (2217). A young register that was reset behind zero
readings or an outage counted past its old value unnoticed (2628, 5493, 6738).

## Options

| Option | Outcome |
|---|---|
| Book nothing | The earlier rule. It always errs against the energy that was moved |
| The change of the charge level | It would cover the unknown time of a crash. But the level would have to be stored and sent in checkpoints, real devices report it in steps of up to 1 point, and it needs the efficiency. Not built |
| Synchronize every checkpoint | Changes nothing at the default interval, where both periods are 5 s. Not built |
| **Integrate the power readings, and let the register decide wherever it can** | Chosen |

The integral has an error bound: half of each step in power, plus 3%. A register that continues is never
overridden unless readings were missing and it is small enough to have restarted from zero. A rollover is
exact, because the integral only selects the multiple of the modulus. For an outage, the checkpoint holds
the last power and the expected time until the revert timer expires.

The first version fixed six of the eight seeds. Later changes to the protocol changed the seeds' random
draws, so the measure is the whole campaign: no seed of 10,000 failed `metered_energy` at commit c1b0f64.

## Wrong guesses

| Guess | What happened | Fix |
|---|---|---|
| A checkpoint needs only the confirmed value | After a reset and a power loss, the forecast replaced a count that the register had: 83 Wh too much | A reset counts in checkpoints before it is confirmed |
| The last power holds until the crash | A reversal after the surviving checkpoint booked 2.8 kWh in the wrong direction | The forecast is dropped if the other register has counted |
| An unconfirmed first value that the next contradicts is a glitch | A reset right after a restart discarded the exact energy of the outage, 0.9 kWh | It stays the baseline if a reset explains the fall |
| Power is monotonic between two readings | A dip looked like a reset of a young register: up to 0.5 kWh of phantom energy in two of 5,000 seeds | Consecutive values that continue are always trusted |

A synchronized checkpoint may be the last to survive for 1 s or for 5 s, and the site cannot tell
which. Its forecast takes the middle, which in one of 1,500 runs with many more resets booked 0.8 kWh too much.

## Registers at zero

The [independent check](independent-check.md) found three errors of 10 to 140 Wh that the campaign's
tolerance accepts. The figures are cumulative errors on its scenarios.

| Cause | Fix | Before | After |
|---|---|---|---|
| A new meter's first count was part of the gap to the previous segment, so a late statement booked it in an earlier interval (43052) | The energy before the first nonzero reading has its own time | 39 Wh, depending on the statement's time | 0 Wh |
| After a reset at zero power, the estimate replaced a smaller exact count (46022) | Only the energy before the first zero reading is estimated | 38 Wh | 0 Wh |
| After a reset during an outage, a count in the other direction after the restart discarded the forecast, and a count in the same direction was merged with it (43038, 43023) | The same, and only a count that the power readings do not explain is a reversal | 75 and 70 Wh | 5 and 12 Wh |

The rest is the unknown time at which the site stopped.

## Resets and boundaries around a restart

At `d59022d`, 12 of 110,000 seeds failed `metered_energy`. The two largest errors involved no meter fault.

| Cause | Seeds | Fix |
|---|---|---|
| An outage's whole energy went to the first interval that ended in it | 38249, 101111 | It is split by the last power, or by a cubic through both powers if the site ran on |
| An interval ended before the fleet time was known | 54534 | The process keeps its totals per reading until it has the time |
| A register that was seconds old passed its checkpoint's value after a reset | 6738, 22255, 29449 | Such a register is synchronized at every reading. Power at the restart also gives a lower bound |
| The power rose after the synchronized checkpoint | 37916 | The estimate runs to the power at the restart |
| A neighbor's copy, 1 s newer, replaced the synchronized checkpoint's longer forecast | 22863 | The forecast ends halfway between that copy and the next synchronization |
| Blank readings discarded the count after an unconfirmed reset | 63234 | They interrupt it only |

The written power was considered as a better forecast and not built. It is newer than the last reading by less than a
second, and the unknown is the time of the stop, within the 5 s between synchronizations.

A stress variant of the campaign adds a reset near 40% of the kills. Of its 600 seeds, 3 failed before and none after, and those above
half of the tolerance fell from 17 to 11. It also caught a wrong first version of the forecast's rule, which
used the checkpoints' times instead of their readings' and booked 1.2 kWh too much.

At `4dd4973`, 8 of 100,000 seeds failed:

| Seeds | Cause |
|---|---|
| 44342, 85493 | After a reboot of all machines, their clocks disagree by 3 s and the vote on the time waits |
| 91579 | Most of them are 3 s ahead, and so is the fleet time |
| 19065, 80851 | A reset within 0.4 s of a kill or a wipe; 16 and 2 Wh beyond the tolerance |
| 84673 | A reset and a second crash while the site does not know the time, and so writes no checkpoint |
| 38249 | Two intervals end while only gateways hold the checkpoint, so the first is booked with the second |
| 93620 | A young register is reset at zero power and passes its old value in one reading. Fixed since: the other register shows it |

## Interval ends and undated readings

At `3a2fefd`, 8 of 150,000 seeds failed `metered_energy`, and two real sites with a full disk did. The causes are in
the order of their expected cost to a cooperative. The last column counts failures of the seed's scenario under
`--seed` 1 to 12, which the original seed is not among.

| Cause | Seeds | How often, and how much | Fix | Before, after |
|---|---|---|---|---|
| A checkpoint held one interval's end, so a site that restarted without its last statements stated zero for all earlier ones | 38249, real sites | At every restart with a full or failed disk; whole intervals, booked late | It holds the ends that have no stored statement | 11, 0 |
| Linear interpolation between two readings booked part of a step before the interval's end that it follows | 71164, 249118 | Whenever setpoints are aligned with intervals; a fraction of a second of the step, reversed in the next interval | The earlier power holds until the target changes; [replaced since](#the-step-between-two-readings) | 2 and 1, 0 |
| A process wrote no checkpoint before its first round. After a further crash and a reset, a forecast replaced its exact readings | 80851, 84673 | Needs a reset within two crashes; seconds of the site's power, for good | It stores readings under the time of its own clocks | 4 and 6, 0 |
| A register at zero forgot the other register's fall once that one had confirmed the reset | 249101 | Needs a meter that has counted less than one step; 288 Wh | The fall is remembered until the register counts | 0, 0; the original seed passes |
| Most clocks jump while every machine reboots | 85493, 91579 | See [fleet time](fleet-time.md#clocks-that-jump-during-a-blackout) | None | 2 and 6, the same |

With five real processes, 10 s intervals and one data directory on a tmpfs that was full for 120 s before that site
was killed, the site stated 0 kWh for 11 intervals and 49.8 kWh for the next. It now states 4.15 kWh for each.

| Stress variant, three sites with faults in each run | Runs | Failures before | After |
|---|---|---|---|
| One to four kills in a row with a reset among them, in 40% also isolated | 400 | 184 | 0 |
| Two to four overlapping kills, pauses, partitions, disk losses and meter faults | 600 | 1 | 1 |

In that one, a trip, a reset and a kill come within 60 ms, and a wipe then destroys the next process's readings.
The forecast books 691 Wh for a battery that had tripped, where 660 Wh are allowed. No reading of that time survives.

| Option | Why not |
|---|---|
| Send statements to the neighbors from memory while the disk is full | It has no limit of 8, but a link sends nothing that is not durable, and the signing exchange relies on that. It does not help a site that reaches only gateways |
| Always send 8 ends | 252 more bytes in every checkpoint, without any fault |
| Spread the energy evenly over the intervals that lack an end | It looks right and is not, as soon as the command varies |
| Poll the battery at the interval's end | Exact, but every site would be busy with Modbus when the aligned setpoint arrives |
| Treat the estimated time as the fleet time | A clock that is a day ahead would make that checkpoint overlap every later one |

The number of ends in a sent checkpoint follows the clock and the neighbors' announcements, and missing ones are
padded. The number that is really closed follows the time of a reading, and so the battery's power.

## The step between two readings

At `21ebec7`, 4 of 100,000 seeds failed `metered_energy` that had passed with linear interpolation. Holding the
earlier power until the target changes was a wrong guess: a site's power also changes under a constant target. In 38962, 52788
and 80014 it reversed when other sites rejoined, about 1 s before the interval's end. In 12795 a derating ended, and
a pulse of about 175 Wh fell between two readings. The next setpoint then moved that energy into the next interval.

The two power readings and the registers' increase determine the time of a single step, so the target is not needed.
Energy that no step between the two powers explains is spread evenly.

The table covers the scenarios of those four seeds, 71164 and 249118, each under its own seed and `--seed` 1 to 20:
126 runs and 4,662 statements. The error is the cumulative metered energy against the battery model. The bound is
2 Wh plus 1.5 s of the site's peak power within 2 s of the interval's end.

| Option | Failed runs | Mean error | Errors above half of the bound |
|---|---|---|---|
| Linear interpolation (`b430bfd`, which also lacks the other fixes above) | 6 | 19.7 Wh | 16 |
| The earlier power holds until the target changes (`21ebec7`) | 12 | 2.6 Wh | 23 |
| **One step, at the time that yields the registers' increase** | 0 | 0.9 Wh | 4 |

The time of a pulse that neither reading sees remains unknown. Integrating the written powers was not built: it needs
an event per write, and a derated battery does not follow them.

## A reset between consecutive readings

Seed 313524 lost 662 Wh. The meter was reset at 639 Wh of charge, the battery then did not answer, and the next reading,
3.2 s later, had 671 Wh. Consecutive values that continue were booked as their difference, 32 Wh, although the discharge
register had fallen from 2,932 Wh to zero. That fall was evidence of a reset only across suspect readings and outages.
It now counts between consecutive readings too, and the seed passes, as do seeds 0 to 599.

The cost is a register that glitches or rolls over while the other one holds less than one reading's energy. That
reading's increase is then booked as after a reset.
