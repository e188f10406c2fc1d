# VIEW-7: IEC 104 points lost their values, understated their age, and said "delivered" after a refusal

- **Found by** a model tester of the clients area.
- **Symptom.** With only an isolated gateway, 9 of 10 points lost their last value. With replies 1.8 s late, values were 2.1 s older
  than point 114. Point 112 stayed 1 after the station itself refused a command.
- **Cause.** Any status replaced the measurements, the ages were copied from it, and only the gateways' outcomes reached point 112.
- **Fix.** Each point keeps its last value from the majority. The ages add the time since the poll. Every execution counts for point 112.
- **Tests.** `measurement_keeps_its_last_value_without_a_new_one_from_the_majority`, `ages_include_the_time_since_the_gateway_answered`
  and `test_master_switches_over_and_back_with_time_tagged_commands`.
- **Cost.** None.
