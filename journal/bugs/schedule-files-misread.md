# Schedule, price and zone files were misread or refused

| File | Before | Now |
|---|---|---|
| A last period `08:15 - 08:00` | It lasted until the next day | Refused, unless a neighboring period adjoins it or it ends a day |
| Two rows without ends, the second with 0 W | An end marker | Refused as ambiguous if they are at most 1 h apart. Reading it as a period was tried, and misread a test's own file |
| A separate date column, or an end `2027-01-12 24:00` | Refused | Read |
| A price `$-2.25` | Refused | Read |
| A last row `Total` in `zones.csv` | A zone without sites | Refused |

Of 341 generated variants of six files, the last two were the only faults. The others were read as expected, or refused with their cause.

- **Tests.** `spellings_of_one_schedule_give_the_same_steps`, `period_ends_before_a_gap_and_a_row_without_an_end_holds`, `doubtful_files_are_refused_with_their_cause`,
  `spellings_of_one_list_give_the_same_prices`, `inconsistent_files_get_an_error_that_names_the_cause`.
