# Open: a damaged sector within a page of the history raises no warning

**Found by** a model tester, on real processes. An export succeeded without 18 to 237 of 9,003 rows.

**Cause.** SQLite checks a page's structure, but not its cells.

**Why it is open.** A checksum per row would not show a row that is gone. One per page needs SQLite's checksum extension, which the bundled library lacks,
and a rewrite of every stored file. No fix was built. Settlement does not use the history, and a second without a row appears as a gap.

**Test.** `known_issue_damaged_sector_within_a_page_raises_the_warning`, an expected failure.
