# The chart stayed blank after the browser's back button

**Symptom.** With the 1-hour range selected, going to another page and back left the chart empty until a reload.

**Cause.** The browser restores the selection after the script has requested the default range, and fires no `change` event. The
response was discarded in favor of a request that nobody made, which ended the polling.

**Fix.** Only a newer request ends a chain of polls. A response for another path than the current one starts that request.

**Test.** `test_chart_of_the_selected_range_returns_with_the_back_button`, in Chromium.
