# Device files

## Problem

The first release knew one register layout, and wrote 11 registers per setpoint, two of them `WSetPct` points
that a conforming device may refuse. No inverter family could be shown to work with it.

## Options

| Option | Result |
|---|---|
| A Rust type per device | Rejected: an owner could not add a device without a new release. |
| Files with an expression language | Rejected: the four shipped maps need only a constant, the power, its negative and the watchdog's timeout. |
| **Files with points and roles** | Chosen. Parsing one at the start, with the new driver, added 0.06 MiB per site process. |
| Trying each SunSpec file until one fits | Not built: a wrong guess would write to the wrong control. The error names the missing point instead. |

## Decisions

- **The start sequence has no state of its own.** A step is due while its point does not hold its value, or while a
  condition holds. So a device that reboots behind a gateway gets its revert timer back without a reconnect, and a
  setpoint is one write of 4 registers. This assumes that a write of `WSet` restarts the timer; a file can add the
  timer to `setpoint` where it does not.
- **No built-in file starts an inverter.** A technician may have stopped it.
- **Model 124 has no charged energy.** A meter in the inverter's own model chain often measures the grid connection,
  so using it by default could bill the wrong energy. Refusing such devices would exclude them all. The site takes
  an explicit `--meter`, and otherwise integrates its readings and warns.
- **The vendor map is FENECON's.** Its tables are public in the OpenEMS source, and evcc's template confirms the
  addresses of the blocks and the timeout. For Tesla I found only a third party's simulator. For Sigenergy I found
  addresses, but no register or documented timeout for a watchdog in the parts that I read.
- **A narrow power register limits the power.** I first left a wrapping register to the controller's latch. On real
  sites it did not latch at a range of 33 or 328 kW, and at 33 kW it named a hidden limit instead. The driver sees the range, so it
  keeps the power inside it. Refusing the device would also refuse those that fit their scale factor to the power.
- **The owner's limits are beside the key**, which by definition outlasts the data directory. Fetching them from
  neighbors would disclose them. Refusing to run after an emptied disk would stop every site that never set one.

Nothing was tested on hardware. The pymodbus devices take their SunSpec layouts from pysunspec2, but their behavior,
and the FENECON table, come from the same reading of the sources as the driver.
