# BILL-11: price files are silently misread

**Found by** a model tester of billing.

**Symptom.** `Price/MWh` beside a throughput column published no energy price. `17:00-18:00` was read 19 hours late. An unused column made `85,125` 1,000 times too large. An unclosed quotation mark dropped all later rows.

**Cause.** Unknown columns were ignored; the period's end parsed as a UTC offset; every column voted on the decimal mark; and the CSV parser ends a quoted value at the end of the file.

**Fix.** `Price/MWh` is read, and other unread or duplicate price columns are refused. A time is refused if its offset is impossible, or if it has the form of a period and `--time-zone` does not confirm the offset. The decimal mark comes from the column itself, and then from the other columns that are read. A value that spans lines must be enclosed in quotation marks. The last two apply to every CSV input. A file whose only unambiguous numbers are in unused columns is now refused as ambiguous.

**Test.** The tests in `cli/src/prices/file.rs`.
