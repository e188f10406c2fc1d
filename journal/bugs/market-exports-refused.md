# Markets' price exports were refused, and a repeated local time was guessed

**Symptom.** ENTSO-E's periods and its `(CET)` and `(CEST)` labels were no times. A one-day file of days 1 to 12 was refused, and
no option gave the date order. A time of the repeated autumn hour that a file had only once was silently the earlier one.

**Cause.** Dates had a fixed list of whole formats, and the repeated hour had a default.

**Fix.** `cli/src/time_column` rewrites each spelling to ISO 8601, takes `--date-order`, and checks an abbreviation against the
zone. A repeated time needs exactly one reading in which its rows ascend. The headers of ENTSO-E and PJM select their publishers'
zone and date order. With a renamed header, `03/02/2028` is still refused without the option: the zone does not show which
spreadsheet has saved the file.

**Test.** `cli/src/time_column/tests.rs` and `unchanged_exports_of_markets_need_no_option`.
