# Prometheus missed alarms of the status

**Found by** a model tester (connectors), as a lead.

**Symptom.** No metric or alert showed the audit's critical alarms, a stalled settlement log or failing storage. The alert on
uncontrolled power ended whenever that power was unknown.

**Cause.** The metrics listed figures only, and an unknown figure has no series.

**Fix.** The metrics count the status's alarms by severity, so a rule covers every critical alarm, also a future one. The log
and the storage have gauges and rules. Unknown uncontrolled power has a flag, which the rule takes as unbounded.

**Test.** `deploy/prometheus/alerts_test.yml` and `test_critical_alarm_of_the_status_is_counted`. No test raises the log's or the
storage's gauge on a running gateway.

**Cost.** Users must install the new `alerts.yml`.
