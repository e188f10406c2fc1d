# Two figures gave a leaving site's level in a fleet of 8 to 10

**Found by** a model, while it checked a script whose runs with 16 sites gave 3.8 to 10.8 points, against the promised 5.

**The script was only noisy.** Its reader's error is 9.5 points among 16 sites and 6.7 among 11, by a model with 200,000 fleets. It drains six
sites, so about one run in ten falls below 5. Its replacement pools 60 sites of ten fleets.

**The product broke its bound elsewhere.** The old test read one figure. Status has one per direction, and their steps interleave.
Errors of the best estimator, in points, for sites of 1C at 20 to 80%:

| Sites | 8 | 9 | 11 | 12 | 13 | 16 | 50 |
|---|---|---|---|---|---|---|---|
| Steps of 4% | 3.9 | 4.4 | 5.3 | 5.7 | 6.1 | 7.5 | 10.7 |
| 6% below 12 sites | 5.4 | 6.1 | 7.3 | 6.8 | 6.1 | 7.4 | 11.0 |

**Fix.** The steps are 6% among fewer than 12 sites. That is the widest step that keeps the figure within 5%. Sites send what they did.
Aligning the two directions' steps was rejected: it fails as soon as one direction is limited by ratings or reserves.

**Test.** `step_of_a_leaving_site_hides_its_level` now uses the best estimator on all four figures of 50,000 fleets. I saw it fail with steps of 4%.
It models a site's part as its energy with its noise. The accuracy has its own test, whose lower limit below 12 sites is 95% instead of 97%.

**Cost.** Below 12 sites the figure is up to 4.8% low instead of 3%, and 2% on average instead of 1%.

**Open.** Four sites leave 2.7 points. Eight sites of 3C leave 3.8, because their 15-minute figures show the level too. Both need steps that
understate the fleet by about a tenth, and are expected failures.
