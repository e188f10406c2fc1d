# `fleet retire` counted a gateway that had just lost its links

**Found by** a model tester of the operator's tools, with `retire_after_gateway_rekey_stops_log.py`.

**Symptom.** `fleet rekey` of g2 and then `fleet retire g0` both succeeded, and nothing was saved until g2 ran with its new key.

**Cause.** A gateway counts as responsive for 5 s after its last message. The check waited that out only for one that did not answer over HTTP.

**Fix.** The remaining quorum must always last those 5 s.

**Test.** `retirement_is_refused_if_a_needed_gateway_has_just_lost_its_links` fails without the fix. The script passes in both variants.

**Cost.** Retiring a gateway takes 5 s longer.
