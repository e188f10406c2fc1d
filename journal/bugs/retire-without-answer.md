# `fleet retire` removed a needed gateway if none answered

**Found by** a model tester that checked its record of requests, with `retire_without_answer_skips_quorum_check.py`.

**Symptom.** The only voter was retired while the control room could not reach it. The repeated command published that, and its successor had no log.

**Cause.** The check looked for an answer that forbids the removal, and took none for a permission.

**Fix.** It needs the answer of a gateway that knows the voters, or of all. `--force` and `--no-publish` still sign without one.

**Test.** `revision_signed_while_the_fleet_is_down_is_published_later`, which expected the bug and now needs `--force` for its revision.

**Cost.** Retiring a gateway of a stopped fleet takes one of those options.
