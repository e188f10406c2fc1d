# The chart of a day hid an outage of ten minutes

**Symptom.** On a phone, the line looked unbroken.

**Cause.** The gap was 1.6 pixels wide, and the round ends of the line covered it.

**Fix.** Every run of steps with missing figures is a band of at least 5 pixels, with a legend and its times as a tooltip.

**Test.** `test_outage_of_ten_minutes_is_a_band_in_the_chart_of_a_day_on_a_phone`, in Chromium.
