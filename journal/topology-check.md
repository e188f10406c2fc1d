# An exact diameter from bit-parallel searches, and random repair links

`fleet check` must be quick at 40,000 sites. An exact diameter needs a search from every site, so
64 searches share each machine word.

| Version, random mesh of 40,000 sites, 8 threads, loaded machine | CPU time | Wall time |
|---|---|---|
| Follow the frontier's edges in `Vec<Vec<usize>>` (1 run) | 19.4 s | 2.7 s |
| Contiguous `u32` lists, and a sequential scan once the frontier exceeds 1/8 of the sites (3 runs) | 2.6 to 2.7 s | 0.4 to 0.6 s |

The two changes were measured only together. The frontier stays for sparse levels, because a scan per
level would be cubic on a chain. Above 50,000 sites the command samples its sources and says so.

Proposed links go to the site with the lowest degree among 64 random candidates. Links to nearby sites
would raise degrees but barely shorten paths. On the PEGASE 2869 transmission grid from PGLib-OPF (diameter
55, 556 cut points, 2,183 sites below degree 4), 2,323 links give diameter 10 and no cut point, in 0.07 s.
The missing degrees sum to 4,622, so no proposal can have fewer than 2,311 links.

## Sampling above 5,000 sites

The figures above are for a random mesh. On a grid, a search has hundreds of levels, and the repair
computed the diameter again after each batch of links. With 4 threads on a loaded machine:

| `fleet check` on a grid of 40,000 sites | CPU time | Wall time |
|---|---|---|
| Exact up to 50,000 sites (1 run) | 32.5 s | 9.2 s |
| Exact unless two sweeps already exceed the limit (3 runs) | 7.5 to 8.1 s | 2.3 to 2.5 s |
| 512 sources and the two sweeps, above 5,000 sites (3 runs) | 0.9 to 1.0 s | 0.6 to 0.9 s |

The second still paid the quadratic cost for the repaired mesh. All three printed 398 hops before the
repair and 17 after it. The sample can miss a hop or two, against a limit that is generous anyway.
