# VIEW-8: a dead IEC 104 station raised no alert

- **Found by** a model tester of the clients area.
- **Symptom.** 60 s after the station was killed, the fleet delivered 0 of 3 MW, and Prometheus had no alert.
- **Cause.** The rule used only metrics of the station itself. It also ignored refused commands.
- **Fix.** It fires when the scrape fails, and while the newest command is refused. `NexbridgeStopped` now prefers the majority's gateways.
- **Test.** `deploy/prometheus/alerts_test.yml`.
- **Cost.** A fleet without a station must delete that scrape job.
