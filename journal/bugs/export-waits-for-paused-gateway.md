# `history` waited an hour for a paused gateway

**Found by** a model tester (connectors), as a lead.

**Symptom.** The export hung if any gateway paused during it.

**Cause.** The request had only a total timeout.

**Fix.** It fails after 30 s without data. Only complete lines are passed on, because the merge of several gateways would
reject a partial row, or read a truncated number from it.

**Test.** `export_from_a_paused_gateway_fails_after_its_last_complete_row`.

**Cost.** A gateway that needs over 30 s for one page fails the export.
