# VIEW-12: an expiring intermediate certificate gave no warning

- **Found by** a model tester of the clients area.
- **Symptom.** With an intermediate that was valid for 3 days, there was no alarm, and clients failed on day 4.
- **Cause.** The gateway read only the first certificate's expiry.
- **Fix.** It uses the earliest expiry of the chain.
- **Test.** `gateway_requires_tls_and_a_token_beyond_loopback_and_reloads_its_certificate`.
- **Cost.** None.
