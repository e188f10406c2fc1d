# CMD-8: late replies of two gateways made the third refuse every command

- **Found by** a model tester of the clients area.
- **Symptom.** After two gateways had answered 2.2 s late and then failed, 0 of 6 setpoints and no stop were delivered through the healthy one.
- **Cause.** A clock reading was dated at its arrival and never expired, so two old readings held the median 2.2 s behind.
- **Fix.** A reading has the interval of its request. The client uses the most precise one of a gateway with the majority. A reading
  expires after 10 s, when its gateway fails, or when a refusal contradicts it. A stop is corrected for each gateway separately.
- **Tests.** `late_replies_and_minority_clocks_do_not_shift_the_estimate_and_samples_expire` and `stop_reaches_a_gateway_with_another_clock_and_sequence`.
- **Cost.** A stop without a reading waits one round trip for the fleet time, and at most 250 ms.
