# A damaged history stayed unwritable

- **Found by** the model that fixed the history's alarm, by reading.
- **Symptom.** After damage to a table's first or last page, the gateway stored no further row, even after a restart.
- **Cause.** Only damage that the opening met made it set the file aside.
- **Fix.** Any write that meets damage copies the readable rows to a new file. SQL cannot find the row after a damaged page, so the copy reads the
  first rowid of each leaf page from the file. Doubling the skipped range was rejected: it lost everything between a damaged first and last page.
- **Test.** `damaged_page_costs_only_its_own_rows_and_no_later_one`
- **Cost.** The copy needs the file's space again, and delays the gateway's other writes. Without that space, the new file starts empty and the old one
  keeps the rows.
- A model tester found three remainders: see [history-repair-remainders.md](history-repair-remainders.md).
