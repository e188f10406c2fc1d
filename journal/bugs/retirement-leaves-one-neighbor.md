# A retirement left sites with one neighbor

- **Found by** a model tester of commands. No release had the bug.
- **Symptom.** With few addresses, three retirements left three sites with one neighbor each, without a warning. Retiring the last site
  with an address idled it and then failed.
- **Cause.** The fix in `retire-refused-with-nat.md` set no lower limit, and nothing checked the removal before the revision with 0 W.
- **Fix.** The first revision is refused if the removal would split the mesh or leave a single neighbor. `--force` still removes a site, because a
  revocation must work. Every change names the sites that fall below 4 neighbors.
- **Tests.** `retirement_does_not_begin_if_it_would_leave_a_site_with_one_neighbor`, `retirement_does_not_begin_if_the_removal_would_split_the_mesh`,
  `retirement_names_the_sites_that_fall_below_four_neighbors`
- **Cost.** Such a retirement waits until another site has an address.

A second model tester overlapped three retirements, which the check missed. It now removes the retiring sites first:
`retiring_sites_count_as_removed_when_another_retirement_begins`.
