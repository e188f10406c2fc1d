# A frozen device passed under a constant command

**Cause.** A power that the setpoint explained was never compared with the other registers.

**Fix.** It counts as frozen once the energy registers and the charge level both stand still for longer than their steps and refresh periods allow.
One of them alone is not enough, because a battery with stalled energy registers still follows its setpoint. If the power then changes by itself, the rule is off for that process.

**Tests.** `frozen_device_leaves_service_under_a_constant_command`, `stalled_energy_alone_keeps_a_constant_power_in_service`,
`current_power_beside_stalled_energy_and_charge_leaves_service_only_once`.

**Open.** A separate meter that freezes beside a moving level passes until the command changes. Its power is then about right.
