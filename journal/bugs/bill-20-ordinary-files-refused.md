# BILL-20: ordinary files are refused

**Found by** a model tester of billing.

**Symptom.** A preamble line `Start time`, the unit rows `MWh` and `EUR/MWh`, an empty price, a wrapped header and an export in UTF-16 were refused.

**Cause.** The first line with the required columns was the header, and could not span lines. The unit row knew neither MWh nor currencies. A row needed a price. Exports were decoded as UTF-8 only.

**Fix.** The header is the record with the most of the columns that the caller reads. A unit row may name a currency, though no subunit such as `ct`, and unused columns may have any unit. A row without a price changes nothing. Exports are decoded by their byte order mark.

**Test.** `preambles_headers_and_unit_rows_do_not_change_the_prices` in `cli/src/prices/file.rs`.
