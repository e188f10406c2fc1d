# A review of the schedule, the layers and the charge target

A model that had not written them reviewed [the baseline](baseline-layers.md) at deceb0f1, and then its fixes up to 04f673a8. It read the code, and ran each scenario once unless
stated: real processes of a debug build on one busy machine, with 6 sites of 3 MW and 3 gateways. Power was read from the battery models of
[the fleet harness](../tests/known_issues/scripts/cluster/fleet_harness.py). A reboot was a kill with a new boot id, and wrong clocks came from libfaketime.
Most of the first runs used a build from shortly before that commit, without the zones.

## Findings

| Trigger | Result | Cause | After the fixes |
|---|---|---|---|
| g2 is cut off. The others deliver an import of 4 MW, and 0.3 s later g2 takes an edit of the previous order | At the merge, the replaced 2 MW ran again, without an alarm | The lease still showed g2 a majority, and its order had the higher rank | 4 MW, because an order needs a majority's votes |
| Two concurrent imports, on links of 20 ms | In 1 of 12 tries both were `delivered`, and the steps of one were lost | Each gateway compared `replaced_sequence` by itself | Exactly one took effect, and only that one was `delivered`, in 12 of 12 |
| A plain setpoint is held beside 10 offsets a second, and the gateways restart | An offset ended the hold in 5 of 5 tries: 3 MW instead of -2 MW | A restarted gateway knew of no lockout | It held in 5 of 5. With g0 booting 12 s before the others, it ended in 2 of 2, and held in 2 of 2 after a second fix |
| The same while no client reaches a gateway for 12 s | Not run | The setpoint has expired, and the offset precedes its renewal | The hold ends in 3 of 4 tries. It is a [known issue](../docs/known-issues.md) |
| An intraday file with two separate quarter hours | With ends, the time between them became 0 W. Without, each row lasted 6 hours | A file replaced one span, and two rows counted as evenly spaced | The gap keeps the schedule, and the second file is refused |
| A column of `Buy` and `Sell`, overlapping periods, inclusive ends, or a column `Delivery end` | All rows discharged, or time was silently 0 W or held too long | The reader ignored these | Refused with the cause, or read |
| The charge target changes from 20% with a lead of 1 h to 80% with 10 s | The old target's discharge stayed announced, to start 80 minutes later | An announced value was never revised | The new recovery ran within 30 s |
| The fleet time is 6 hours ahead. A stop, its release, any edit, and `set-time` back | The schedule ran without `resume` | An order that seemed to have ended took the release, and kept its steps | 0 W. The edit drops those steps, so they must be imported again |
| A site returns with a replaced schedule after the later one's key is removed, and two gateways restart with empty disks | The replaced schedule ran until the third gateway returned | Only gateways store the highest rank | A known issue |
| `setpoint --gateways g2` in a partition | Both sides delivered: the schedule's 4 MW and the setpoint's 1 MW | The wait of 30 s outlasts setpoints, but no schedule | Stated in the manual |

The votes have a cost. While only the links between the gateways are down, the schedule runs, but no import or clear takes effect, and the answer still says
that the order may reach part of the fleet. The wait for a hold's renewal can delay the offsets after a restart, which is a known issue.

## What held

| Scenario | Result |
|---|---|
| A stop and its release that one gateway misses; then a blackout; then one old and two empty gateway disks | 0 W and `suspended` until `resume`. An import did not resume it |
| A stop and its release at a cut-off gateway; a release whose key is then removed; a stop from the IEC 104 station | Suspended, the first from the merge on |
| A release without a stop | The schedule ran on |
| A clear while one gateway is cut off, or followed by old disks at all gateways; an import while two sites are cut off | The replaced schedule did not return |
| The order's key is removed | 0 W and `lost`, also after a site returned with an earlier order |
| The loss of each gateway in turn, and an immediate restart of all | 6 MW throughout, to 0.1 MW. Without a majority, 0 W after 3 s |
| `set-time` by an hour in each direction, and past the last step and back | The step of the new time, within 0.3 s |
| A blackout with clocks that disagree | 0 W with the alarm, and offsets worked. `set-time` resumed it |
| Ten plain setpoints beside 10 offsets a second; an offset whose client is killed, or that waits during a stop | Each plain one won. The offset expired to the schedule, or was never delivered |
| Steps between -14 and 14 MW, with a zone of 2 MW export and 1 MW import, and a cap of 500 kW | The zone stayed between -0.95 and 1.9 MW. Circulation was at most 475 kW, except for 900 kW in a reversal, which [the cap excludes](../docs/limits.md#what-the-cap-does-not-bound) |
| The station's offsets under a manual setpoint or offset, and under its own plain setpoint | Refused, until the hand-back or the expiry. Points 115 to 117 matched the status |
| 2,990 steps with 2% loss; a truncated `baseline.bin`; an import during a ramp | Delivered in 0.2 to 1.3 s; restored from the neighbors; the ramp continued |
| The HTTP test of 0.3.0, and a setpoint of that format over a schedule | Both worked. The CLI of 0.3.0 shows a running schedule as "no setpoint" |
| 52 spellings of a day of 96 quarter hours | 35 gave the expected steps, 17 were refused with a message, and none was misread |
| Days of 92 and 100 quarter hours, each in five spellings of the local times | Every row had its UTC |
| `--commands` seeds 77000 to 77029, with the votes | No rule was broken |

## The checkers

- `overridden_offset` covers only the first 10 s of a hold, and nothing after any kill. That is narrower than the promise, and hid the third finding.
- The status rule accepts any sum of past layer values, but only near a fault, where it already accepted any past command.
- A scenario's setpoints always add to its schedule. So plain setpoints and expiring offsets meet a schedule only under `--commands`.

## Not tested

The simulated week, the privacy audit, the dashboard, the values of the station's time tags, field inverters, mobile links and fleets of more than 6 sites.
No clock of the machine was synchronized, so the resumption by synchronized clocks was not seen.
The stored energy was only reviewed in the code. Its thresholds change at every stop or restart, so [a reader can average them out](../docs/privacy.md#limits).
