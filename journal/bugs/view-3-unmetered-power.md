# Power that flowed unmetered was not reported

Found by model testers of the devices and of the cluster.

## Symptom

A battery with a watchdog of 60 s stopped answering. The fleet delivered 5.3 to 5.7 MW, and status showed 4.8 MW and 0 W
uncontrolled. A restarted gateway showed the same for a dead site.

## Cause

Only unreachable sites counted, and only those whose watchdog the running process had seen. A site that died during
its drain counted as idle.

## Fix

The census has states for a battery without readings and for an unfinished drain. Until a census names the sites, the
capacity that has left service bounds their ratings. Watchdog timeouts are stored in `watchdogs.json`, and an unknown one
counts as absent. A draining site notifies its neighbors in every round for 60 s, because one notice at the end would show
its power to a wiretap.

## Test

`crates/gateway/src/view/tests/outages.rs`, and
`neighbors_report_when_a_site_went_offline_and_whether_its_drain_had_finished`.

## Cost

The figure is an upper bound. It includes sites that have never run, and for some seconds a tripped or drained battery.
