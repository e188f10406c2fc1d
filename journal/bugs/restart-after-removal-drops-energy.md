# A restart after a removal erased earlier energy

Found by a model tester of billing.

## How it showed

The close was final with -180.15 instead of -99.30, even with the file from before the restart.

## Cause

A restart extends the last reading past the removal. The close skipped such a reading silently, and read only the newest file.

## Fix

The close counts what any file states for that interval from before the removal. If the extended reading holds more, its
time cannot be known, so the close names the member and the treasurer decides.

A removal that was signed earlier than it was published also lost energy. It now applies no earlier than in the interval
after the member's last receipt.

Tests: `reading_that_a_restart_has_extended_past_the_removal_is_never_omitted_silently`,
`removal_that_is_published_late_applies_after_the_last_receipt`.

## Cost

Without a matching earlier file, the close needs `--accept` or `--final`. A late removal still omits any further
unreported interval, because nothing records the time of its publication.
