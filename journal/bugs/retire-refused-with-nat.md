# A member could not be retired if many sites were behind NAT

- **Found by** a model tester of the operator's tools.
- **Symptom.** `fleet retire`, also with `--force`, failed with "cannot get 4 neighbors".
- **Cause.** The removal had to restore every neighbor's degree, like an addition.
- **Fix.** The neighbors get as many links as are possible. A removal that would split the mesh is still refused.
- **Test.** `site_retires_although_its_neighbors_behind_nat_cannot_get_another_link`
- **Cost.** A site can be left with fewer than 4 neighbors, which `fleet check` reports.
