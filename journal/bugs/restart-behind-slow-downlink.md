# First attempt: a site that restarts behind a slow downlink makes the fleet exceed the command

**Found by** a model tester of dispatch. Release 0.2.0 has it too.

**Symptom.** Up to 12% above a command of 500 kW for 15 to 19 s, while the site ramps up its balancing power.

**Cause.** A new process assumes equal delays in both directions, so it dates each lease late by half the downlink's delay, and ramps late.

**Attempt.** I added the difference between an announcement's largest possible age and its estimated age to the ramp delay that limits the
slew gain, wherever it exceeded the mesh's lead. The first violation was unchanged, and the excess was still 3 to 9% for several seconds
at delays of 0.25 to 1.3 s. I did not trace why the first ramp escapes that limit. Counting the difference on every site would slow
all balancing on slow meshes, where it is already late. The attempt is not in the code.

[A later fix](restart-behind-a-slow-downlink.md) has the present state and the test.
