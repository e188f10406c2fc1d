# The station executed after two kinds of invalid request

- **Found by** a model tester of the clients area, as leads.
- **Symptom.** An activation with the P/N flag was executed. So was the execution that followed a selection of the wrong length.
- **Cause.** The flag was never checked, and only a selection that was decoded counted as failed.
- **Fix.** A request with P/N is refused. Every refused activation that may be a selection blocks the next execution.
- **Tests.** `invalid_request_is_mirrored_with_the_cause_of_its_refusal` and `execution_must_match_a_selection_that_is_still_active`.
- **Cost.** None.
