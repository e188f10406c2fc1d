# Finding a site that lies in the sums

## Problem

Masks hide each input, so one patched site could add anything to the totals. In the first release, 400 MW on every knot
drove 200 sites to their full rating, and a 1 in the check lane stopped dispatch. Signed leases do not help, because the
gateway signs a total that it cannot check.

## The proof

| Option | Cost per site | Decision |
|---|---|---|
| A range proof of all lanes in every epoch | 19% of a core (reference design) | Rejected |
| All lanes, on alarm and every 5 minutes | 144 ms each (reference design): half of the CPU target, and 10 CPU minutes per simulated audit | Rejected |
| One proof of a random signed sum of the lanes | As the next row | Rejected: its bounds are 8 times a site's rating, so 40 MW nearly passes |
| One quantity per audit: two 32-bit ranges | About 12 ms, with the thread and the relaying (0.085% of a core during 2 audits in 30 s) | Chosen. The alarm tells which quantity to try first |
| Neighbors verify, and only complaints travel | No traffic near the gateway | Rejected: a liar shows each neighbor another report, and sites lack the keys to compare them |

Only the chosen one was built. A routine audit has one site in 16 prove. All sites commit, because links are compared at
both ends. Lanes wrap modulo 2^32, and commitments do not. Stating the plain carry would leak up to a few percent of a bit in a
small fleet, and a third range would double the proof, so both ends of a link lift each term by a shared random multiple of 2^32.

## Which transfers

A gather repairs itself, so a node sends several sums in one epoch. Auditing the final state would let a liar send a correction
after the total. The request therefore descends the tree, and each parent names the hash of the sum that it counted. That also
gives the reports their route.

## What names a site

The first plan was that a site proves whatever its input is, so that a false input gives an invalid proof. But a faulty meter
would then name an honest site, and no rational liar signs an invalid proof. A site now admits an input that is out of
bounds, and is suspended. A liar's best answer is to deny the sum, which only shows that one of two neighbors lies. That
link is cut, the liar gets another parent, and its second contradiction names it. Signing every sum would name it at once, for an
estimated 0.01% of a core and 64 bytes per epoch at every site.

The simulator rewrites a liar's outgoing frames through a filter that only the `frame-filter` feature compiles. It is off by
default, since a daemon has no use for it. Changing the input instead cannot express a false check lane or a forged announcement.

## Time to the name, 4,000 simulated sites

| Version | `lie_offer` | `lie_check` |
|---|---|---|
| First | 26 s | 54 s |
| Nodes on the path of a denial report at once, instead of within 10 s | not run | 38 s |
| No audit of an epoch from before the last verdict | 14 s | 14 s |

I first blamed the 54 s on the pacing alone. The log showed a second cause: stalled epochs stretch the period, so the third-newest
epoch still counted the link that had just been cut, and its audit waited 20 s for a report that could not arrive.

A curve of 6,000 MW, which the fleet's rating rules out, was named after 9 s. Power was at most 1.5 MW off, and in tolerance after 10 s.

## Without a liar

About 3,300 seeds of the general fault campaign raised alarms that led to 125 audits. None named or suspended a site or cut a
link. The goal was 10,000 seeds, and the run was stopped for lack of CPU time.

## Cost on 4,000 real sites

Three alternating runs of 30 s with 20 setpoints each. The candidate's grid meter was offset by 400 MW, which caused three
full audits per run, each complete after 10.5 to 11 s. The baseline is the commit before the audit.

| | Without | With audits |
|---|---|---|
| Response time, median | 0.24, 0.23, 0.22 s | 0.23, 0.20, 0.21 s |
| Response time, slowest | 1.43, 1.21, 1.40 s | 1.38, 1.12, 1.01 s |
| CPU, median | 0.16% | 0.24 to 0.25% |
| PSS, median / largest | 1.34 / 1.40 MiB | 1.57 / 1.80 MiB |
| Traffic, largest | 8 kB/s | 19 kB/s |

The slowest responses exceed 1 s on both sides. I did not find out why.

At `5adfe0a`, with 33 reversals and one settlement per run, and four full audits in each run with audits:

| | Without | With audits |
|---|---|---|
| Response time, median | 0.22, 0.22, 0.24 s | 0.22, 0.24, 0.22 s |
| Response time, slowest, which is the p99 | 0.28, 0.33, 0.33 s | 0.34, 0.34, 0.40 s |
| CPU, median | 0.14 to 0.15% | 0.21% |
| PSS, largest | 1.41 MiB | 2.06 MiB |

The p99 was to be unchanged, and is 0.01 to 0.07 s higher. Proofs run on a thread at nice 19. In a dense run every site's main thread has
`SCHED_IDLE`, below which there is no priority, so 400 proofs a second compete with the other sites' dispatch on equal terms. That is
the probable cause, and a site with its own machine does not have it. It was not verified.

## Withheld sums and reports

A child that never sent its sum stopped the fleet for good. By reading the code I found three related holes: a site that selects no
parent, a relay that drops reports, both of which made honest sites the suspects, and a site that subtracts the gateways from the total.

| Option | Decision |
|---|---|
| A parent resets the link of a late child | Rejected: the child's masks with its other neighbors still spoil the total |
| Each parent reports its awaited child along the tree | Rejected: the liar relays one report and drops the next, so the trace ends on an honest link |
| Sites flood complaints | Rejected: a site has only its neighbors' keys, so it cannot filter forged ones |
| **The gateway floods a signed query with the addressee's key, and the answer is flooded too** | Chosen. Two signature checks per site and query, with one query in flight |

Only the last was built. Evidence now ends on a link, and a site is suspended when it is common to two such links or twice silent.

| Failure on the way | Cause and fix |
|---|---|
| `lie_sink` got honest links at the gateway cut | The liar named a parent, and the trace climbed on to the root. It now ends where it enters the counted tree |
| `lie_sink` took 58 s at 4,000 sites | Three audits, paced for range proofs that the check lane does not have. 37 s at 1 ms per report |
| `lie_offer` with `lie_mute` was never suspended at 4,000 sites, but was at 200 | Each setpoint step exceeded the 40 MW and concealed it, which ended the incident. Agreement now counts only while the meter's range is narrower than the error |
| The simulator reported `exact_sum` after a stall of 45 s | It dropped an epoch's offers after 30 s, and the epoch finished later. It now keeps them longer |

## False alarms

Every sign was an alarm, although a fleet has 10 s to recover from a fault: 6 of 200 seeds had an audit with one. Delaying the audit
would prolong a real lie, so only the alarm waits. A stall now takes 10 s instead of 8 epochs, which costs `lie_check` about 3 s at 200 sites.

Seeds 0 to 9,999 of the general campaign, shortly before `4aa90dc`, then had 6,212 audits, 135 of them with a gap, and no alarm, name,
suspension or cut link. Audits are far more frequent than before, because a lasting loss of the gateway majority now starts one. Of 300
seeds with field inverters, 3 raised the grid meter's alarm; I did not examine why. These fleets have 5 to 24 sites.

## An honest site was suspended

Seed 800319 of about 19,500 [campaign](simulator-campaigns.md) seeds. A partition left a gateway without a majority for 46 s, so it
audited the gateway lane again and again. In one audit site 1 had just restarted, and the evidence ended between it and its parent,
site 2. Two audits later site 2 had restarted, and the evidence ended between it and the gateway. Gaps with two neighbors suspended
site 2 for 10 minutes, which broke P1's status rule and P3.

The rule assumed one faulty site in all audits. Crashes are many and unrelated, and in a partition no site is at fault at all.

| Option | Decision |
|---|---|
| Forget earlier gaps after a complete audit | Rejected: it only makes the failure rarer, and a liar could answer the audits of the quantities in which it is honest |
| Lift a suspension when the sign ends | Rejected: suspending a real liar ends the sign too |
| **A node that is silent or has no record counts only against itself** | Chosen. A neighbor's crash no longer suspends a site or cuts its link |
| **Gaps of the gateway lane count only if a majority of the gateways answers a flooded query** | Chosen. No crash counts in a partition, which is the source of nearly all audits in the campaigns |

The first change opened two evasions, which are closed. A liar could refer to another absent member in each audit, so a reference to
a non-neighbor is a gap of the link. It could alternate between two dead neighbors, so earlier gaps are kept while they share an end
with the new one. That liar takes five audits to suspend instead of two.

I concluded, wrongly, that a site that itself crashes during two audits cannot be told from `lie_mute`. [Its neighbors can tell](#witnesses).

Seeds 800000 to 809999 at `d65654c` had 6,300 audits, about 70 of them with a gap, and no alarm, name, suspension or cut link. They include
800319, and one event in 19,500 seeds is too rare for them to prove the fix. Tests reproduce both causes.

| Lie of site 17 among 4,000 simulated ones, at `d65654c` | Verdict | Power in tolerance after |
|---|---|---|
| `lie_curve` of 400 MW | Named after 11 s | 12.1 s |
| `lie_offer` of 40 MW | Named after 9 s | 10.5 s |
| `lie_check` | Named after 18 s | 19.7 s |
| `lie_quorum` | Named after 18 s | 19.9 s |
| `lie_result`, with its false period, and `lie_time` | Ignored | Never out |
| `lie_stall` / `lie_sink` | Suspended after 25 / 35 s | 25.8 / 37.7 s |
| `lie_mute` with `lie_offer` / `lie_check` / `lie_quorum` | Suspended after 42 / 38 / 39 s | 43.5 / 40.7 / 41.8 s |

The report's recovery time is 0 for the lies that stall the fleet, so these times come from `power.csv`.

## The unsigned age

Each hop adds its transit time, so the age cannot be signed. A median over the neighbors fails, because those downstream of the liar echo
its value. A rate limit on the clock only slows it down. Neither was built. An epoch's signed duration covers the way to every site and
back, so half of it bounds an honest age, where one period did before. The node's own clock explains a late retransmission.

| Worst power error with `lie_age`, in tolerances | Before | After |
|---|---|---|
| 18 sites, 4 seeds | 6.0, 0.3, 20.7, 26.7 | 0.2, 0.02, 1.7, 1.3 |
| 40 sites, 3 seeds | 2.3, 1.4, 4.3 | 0.1, 0.1, 0.4 |
| 4,000 sites, 2 seeds | not run | 0.03, 0.09 |

## Witnesses

The general campaign seldom has a lasting sign, so it understated the problem. A harsher one has 10 to 40 sites for 100 s, a false
grid meter, a lost gateway majority or a liar that withholds messages, and up to 12 sites that crash, pause or lose datagrams every few
seconds. In 300 of its seeds, `a831519` suspended 55 honest sites. Its script is not in the repository.

| Option | Decision |
|---|---|
| Suspend for 10 s, and longer only if the sign ends | Rejected: it still harms an honest site, and every setpoint conceals the sign |
| A restarted site rebuilds its record from its neighbors' terms | Rejected: it fails if a neighbor crashes too, and a stall has nothing to prove |
| The neighbors test the silent site's input together | Rejected: without a secure comparison it leaks the input |
| A parent counts a suspect's sum only with a proof attached | Not built. It could reduce an evading liar's false offer to a stall, and needs a change of the gather |
| **A gap counts only if the neighbors' links to the site never failed** | Chosen. It replaces the quorum probe and the cap on suspensions |

| Version | Seeds | Gaps | Confirmed among honest nodes | Honest sites or links excluded | Liars suspended within 98 s |
|---|---|---|---|---|---|
| `a831519` | 0 to 299 | 435 | | 55 | 57 of 65 |
| Witnesses | The same | 531 | 0 | 0 | 52 of 65 |
| The same | 300 to 1499 | 2,282 | 6 | 3 | 274 of 321 |
| Both ends of a link must have settled | 2000 to 3199 | 2,148 | 0 | 0 | 259 of 300 |
| `55230fb` | 5000 to 5399 | 782 | 0 | 0 | 79 of 102 |

The six were gaps of working links in stalled epochs. By reading the code I found two causes: a trace ascended past a node that
waited for the liar, and a node with one counted link withholds its sum to protect its input. The last row suspends fewer liars. I did
not examine whether the gather's changes or chance caused that.

**The price** is a liar that imitates a fault. Among 40 sites, a mute liar of 8 MW that restarts every 6 s was suspended before. It now gets
only a warning in status, and breaks P1 until it is retired. The earlier rule had an evasion too: a mute liar that lies for 7 s of
every 12 was never suspended, and now is. I chose the rule that spares honest sites.

Seeds 1700000 to 1709999 of the general campaign, at `709c46e` with the file that `eb7de44` adds, had 6,650 audits and 145 gaps. None was
confirmed, and nobody was excluded. Two seeds had an alarm, which I did not examine. 216 seeds broke other rules, 123 of them `no_swing`.

| Lie among 4,000 simulated sites | Verdict | Power in tolerance after |
|---|---|---|
| `lie_curve` / `lie_offer` / `lie_check`, at `55230fb` | Named after 11 / 9 / 18 s | 11.6 / 10.0 / 19.2 s |
| `lie_result` and `lie_time`, at `55230fb` | Ignored | Never out |
| `lie_quorum` / `lie_stall` of a gateway's neighbor, at `709c46e` | Named after 13 s / suspended after 32 s | 14.7 / 34.6 s |
| `lie_sink` / `lie_mute` with `lie_offer` / with `lie_check`, shortly before it | Suspended after 42 / 42 / 40 s | 43.3 / 43.0 / 43.3 s |

## One range, and the response time

A site proved its distances to both bounds. It now proves one distance, scaled so that the upper bound is at 2^32. The rounding widens
a range of 2^20 units by 0.02%. Proofs were then 30% of the sites' CPU samples during an audit, nearly all in the library's field arithmetic.

| 4,000 real sites | Slowest response (s) | CPU, median (%) | PSS, largest (MiB) |
|---|---|---|---|
| One range alone, with audits; 10 reversals under the profiler | 0.30 | 0.167 | 1.74 |
| `d9ed5ec`, which also pauses proofs after a setpoint, with audits | 0.25, 0.24, 0.25 | 0.166, 0.172, 0.170 | 1.75, 1.73, 1.76 |
| The same without audits, alternating | 0.27, 0.23, 0.28 | 0.134, 0.132, 0.130 | 1.39, 1.38, 1.38 |

Seeds 311 to 313 have 13 reversals each, so these maxima are a coarse estimate of a p99. That build also cancels a late pulse's
overshoot, and I did not separate the three changes' shares of the gain.

## The unsigned lifetime

A node took a setpoint's remaining lifetime from the first neighbor that sent it. A gateway's neighbor that relayed 0 kept 200 sites
out of tolerance for 78% of a run, by up to 5.5 tolerances, and nobody was excluded. At 4,000 sites it reached 0.8 tolerances.

The signed `issued_at` cannot bound the lifetime, because the operator's clock may be wrong. Nodes now adopt the longest lifetime among the
copies of the first 3 s, and the errors fell to under 0.1 and 0.2 tolerances. In exchange, a liar can extend a setpoint at all
nodes that get it late at the same time, and not only at those that it reaches first.

## Lowered ratings

The independent check found that `fleet retire` got honest sites suspended. It sets their ratings to 0 W, so a ramp to zero, a meter's noise or an
audit of an earlier epoch was out of bounds. A grace period would depend on the ramp and on a gateway's memory, and exempting retiring sites would
free exactly the site that the authority distrusts. The manifest now keeps each member's highest ratings, and audits use those. The price is that
correcting a rating downward does not narrow what that site can claim.

## Detailed rules

| Lie | Outcome | Alarm in status |
|---|---|---|
| A forged result, period or time | Ignored: only a gateway's signature counts | None |
| Totals that the fleet's ratings rule out | The last good result stays in use for up to 60 s, and an audit starts | The fleet's totals are impossible for its ratings |
| A false offer, concealed by a false meter reading | An audit starts, if the gateways have a grid meter | The grid meter contradicts the sites' meters |
| A false offer alone | An audit starts if the error exceeds the largest site's rating | The sites do not deliver what they offer |
| A withheld sum, or one whose masks do not cancel | The last result stays in use for up to 60 s, and an audit starts after 10 s | Epochs do not finish |
| A total that denies the gateway majority | The fleet idles, and an audit starts after 10 s | The fleet's totals miscount the gateways |
| A false clock, for a gateway after a blackout | One site sets no fleet time, and no mesh time below the stored one. It can delay the anchor until `fleet set-time` | Settlement waits for the time |
| A false age of a relayed announcement | It counts only up to the receiver's own clock, or half the signed duration of an epoch | None |

Two powers disagree if they differ by more than 1% plus 0.1% of the fleet's rating in at least four successive results, for over 4 s.
Faults cause the same signs, so an audit can start without an alarm. The grid meter raises one after a further 10 s. Undelivered
offers and missing gateways raise one only when an audit finds a culprit. Audits that find none become rarer, down to one in 5 minutes,
until a new sign appears or a mismatch grows by a quarter. They do not while the fleet has no usable result.

The gateway that starts the epochs selects one of them and one quantity, such as a knot of the offer curve. Each site
signs commitments to the masks and sums on its links, and a zero-knowledge proof that its own input is within the
highest ratings that it has ever been enrolled with: for powers 125% of the larger one, or of 1% of the capacity per hour if that is more. No input is opened. The gateway compares both ends of every link
and verifies the proofs. Without an alarm it audits a random recent epoch every 5 minutes, in which every site
commits and one in 16 proves.

Reports travel along the epoch's tree, where a relay can drop them. The gateway then asks for each missing one by a signed
query. Queries and answers are flooded, so no site can suppress them. In an epoch without a total, the same queries follow the
missing sum from node to node. The evidence ends at a *gap*: a node that is silent for 5 s or has no record of the epoch, or a link
whose ends disagree.

A crash leaves a gap too, so the gateway asks the nodes around it. A crash, a pause or a partition interrupts their links. A gap is
*confirmed* only by links that have worked without interruption from the audited epoch until after that question:

| Gap | Confirmed if |
|---|---|
| A node | Two of its neighbors have such a link. If the node is silent, both have also relayed the query and seen no answer for 4 s. A single neighbor confirms only a gap of its own link |
| A link | It is such a link, the sign has lasted 10 s, and 2 s later neither end has advanced, abandoned the epoch or waits for a third node |

| `kind` in `exclusions` of `GET /v1/status` | Cause | Effect |
|---|---|---|
| `link_cut` | Two neighbors have signed contradicting reports | Their link is unused for an hour |
| `link_cut` | The link is a confirmed gap in two audits | The same for 10 minutes |
| `named` | An invalid proof, or contradictions with two neighbors or with a gateway | Its neighbors drop its datagrams until it has a new key |
| `suspended` | The site admits an input that no battery explains, ignores a cap on its power in two audits, or is part of two confirmed gaps that are not on the same link | The same for 10 minutes |

A battery under local control can move more power than it is enrolled with. A site that admits that gets a warning in status, and the
others cover for it. If the totals are impossible or a sign has lasted 10 s, it must *cap* the power that it reports for 10 minutes, or until its ratings are raised.
Status then has a critical alarm that names it, and `uncontrolled_w` is null.

Only signed statements name a site, and an unconfirmed gap excludes nobody, so a site that crashes in any number of audits stays a
member. If two unconfirmed gaps in succession have a site in common, status warns for 10 minutes: "Audits repeatedly end at site 17".

Gateways store the verdicts in `verdicts.json`, and sign them again when their signer is rekeyed or retired. Every node that starts gets them from its neighbors.

These figures are from a build whose fleet idled while epochs did not finish; [the manual](../docs/integrity.md#what-is-detected) has later ones.
Each is the worst of up to five simulations of 4,000 sites under the reference conditions, counted from the start of the lie.
In some of them the liar is a gateway's neighbor.

| `action` | The site | Outcome | Power in tolerance after |
|---|---|---|---|
| `lie_offer` | Adds `value` MW (default 40) to every knot and to its metered power | Named after 9 s | 12 s |
| `lie_curve` | The same without the metered power; measured with 400 MW | Named after 11 s | 14 s |
| `lie_check` | Puts 1 in the check lane | Named after 18 s | 22 s |
| `lie_quorum` | Removes the gateways from its sum | Named after 18 s | 20 s |
| `lie_stall` | Answers on its links, but never sends its sum | Suspended after 32 s | 35 s |
| `lie_sink` | Takes its children's sums, but selects no parent | Suspended after 42 s | 44 s |
| `lie_mute` | Drops every message of an audit; measured with `lie_offer`, `lie_check` and `lie_quorum` | Suspended after 42 s | 45 s |
| `lie_result` | Starts epochs with forged results and a latency of 65 s, as `g0` and as itself | Ignored | Never out |
| `lie_time` | Announces a time `value` seconds ahead (default 3,600) | Ignored | Never out |
| `lie_age` | Adds `value` seconds (default 0.7) to the age of the announcements that it relays | Bounded | Never out |

On 4,000 real sites that share one machine, a full audit takes 11 s. These are three alternating pairs of runs, each with 13
reversals in 26 s and no settlement. `grid_meter_offset_mw = 1000` kept full audits running for about three quarters of the time.

| | Without audits | With audits |
|---|---|---|
| Response time: median; slowest (s) | 0.20 to 0.21; 0.23 to 0.28 | 0.21; 0.24 to 0.25 |
| CPU per site, median (% of a core) | 0.13 | 0.17 |
| Memory per site, largest (PSS, MiB) | 1.39 | 1.76 |

- A lie within the site's own bounds passes. So does one in a lane that no nameplate bounds, such as the balancing
  statistics, or in the ratio consensus for the mean level. Those can misdirect balancing.
- A site that withholds sums or answers signs nothing false, so it is only suspended. It can stall the fleet again every
  10 minutes until the authority retires it. One that delays every sum by under 10 s slows the epochs, and is not found.
- A liar that imitates a fault in every audit gets only that warning, and lies until the authority retires it. It can drop its links,
  blame an absent neighbor, admit an excess of power that leaves no lasting sign, or claim that newer sums have evicted its record. No gateway can tell it from an honest site with that fault.
- An audit has 64 queries. A relay that drops more reports than that can keep it inconclusive.
- Every hop adds to an announcement's age, so no gateway can sign it. A site can shift its neighbors' timing by up to half an epoch's
  duration. In two of four fleets of 18 sites, that briefly put the power off by up to 1.7 tolerances.
- Two colluding sites can hide a lie on their common link only within their summed bounds, but can get a common neighbor named.
- Without a grid meter, a concealed false offer waits for a routine audit. One that samples the site and a false quantity takes hours.
- An honest fleet raised an alarm in 3 of 300 campaign seeds with field inverters, and in 2 of 10,000 with ideal
  ones. No site was named or suspended in either, and no link cut.
- An audit follows one gap, so other sites' crashes delay the suspension of a site that withholds messages.
