# From 27 members on, a lie could count in one run of 130 (Z7), and strangers could lengthen lines (Z49)

**Found by** an independent reading of the project's records. [The odds](../attacks-on-lines.md#do-the-odds-add-up) had been accepted for speed. No run has shown such a lie.

**Cause.** The account of [late lines](../late-lines.md) had 0.75%, where early lines have 0.02%. The full lead on a late ring and the coin's keys each took a step's odds again. Attesters allowed for hostile owners of only a third of the tiles, although they own all where no honest voter can be dialled.
One lie that counts can plant a backdoor.

**Fix.** At revision 2 the account has 0.0175%, and the rings and the keys 0.00125% each. An upgrade keeps the share of the account that is left. Attesters allow for every tile.
A pledge on probation needs the full lead, and its failure is not charged. So a stranger cannot lengthen others' lines for the price of a key. We did not forbid such pledges, as was suggested: their checks would then begin only at the leader's call, after the slices.

Repeating a sample of confirmed gradients was not built. It would punish a lie after the model has taken it.

**Cost.** A calm swarm that is bound by computing loses a third of its goodput. Swarms of 27 to 33 no longer pledge. These are from `benchmarks/late_lines.py --lines late --steps 12`, simulated with one seed, before and after.

| Peers | Attack | Computations of a gradient | Goodput |
|---|---|---|---|
| 40 | none | 4.0, 6.0 | 3.33, 2.24 |
| | `silent` | 4.3, 6.2 | 2.38, 1.80 |
| | `sign-flip` | 6.1, 7.2 | 1.57, 1.49 |
| 100 | none | 4.0, 6.0 | 8.04, 5.55 |
| | `silent` | 5.2, 7.2 | 5.02, 3.84 |
| | `sign-flip` | 7.0, 8.8 | 3.46, 3.01 |

**What cannot be mended.** The odds are not zero unless f + 1 members repeat every gradient. And a member's failed pledges must stay charged: each had its chance, and a refund would let a patient liar add up chances without bound.

**Tests.** `tests/protocol/test_total_odds.py` adds up the odds from a swarm's own views, and failed on the old rules, for tiles at two of its three lengths. `test_a_pledge_on_probation_needs_the_full_lead_and_its_failure_lengthens_no_line` is in `tests/protocol/test_pledges.py`.
`tests/faults/test_late_lines.py` runs twice: as before among 34 with the old account, and among 60 with the true one.
