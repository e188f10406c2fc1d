# After the fleet time stepped back, the hold ended and setpoints were refused

- **Found by** a model tester of the command fixes, with `time_correction_blocks_commands.py`.
- **Symptom.** The sites corrected a provisional time that was 1 h ahead. The hold ended as superseded, and new setpoints were refused.
- **Cause.** The gateway kept the newest command's date from the provisional time, so every renewal and new command seemed older.
- **Fix.** If a step of the clock leaves that date in the future, the gateway moves it by the step, so that the command keeps its age.
- **Test.** `command_keeps_its_age_when_the_fleet_time_steps_back`
- **Cost.** None known.
