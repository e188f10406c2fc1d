# A lost disk caused a warning that the registers were reset

**Cause.** The newest replica can be 10 s old, so the gap to the next reading can hold over 3 s at the rating and cross an interval's end. That rightly marks
both intervals. But every mark gave the warning about the registers.

**Fix.** The site names the registers only if it has seen them cause the estimate. Otherwise it names missing readings.

**Test.** `warning_names_a_reset_only_if_the_registers_had_one`.
