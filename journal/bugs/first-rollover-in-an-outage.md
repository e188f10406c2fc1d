# A first 16-bit rollover in an outage lost 65,536 Wh

**Cause.** The charge level added a rollover to a risen register only after the site had observed one. Release 0.3.0 always added it, and so billed
65,536 Wh too much after a recalibration of the level at a new, wide meter. The two histories have the same readings.

**Fix.** The device file states the width, and a reading now carries it. Both histories are exact.

**Not built.** Deciding at the register's next pass of 65,536 Wh needs the outage's weights to outlast its true-up, and could double an owner's adjustment.

**Tests.** `first_rollover_of_a_16_bit_register_in_an_outage_is_exact` and `reading_states_whether_the_energy_registers_roll_over_at_65_536_wh`.

**Open.** A register that wraps at 16 bits although its file declares more: `known_issue_first_rollover_of_a_register_that_is_declared_wide`.
