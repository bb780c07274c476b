# Owners that refuse to serve their inputs are challenged less often

**Found by** the second reading of [the changed tests](../changed-tests.md).

**How it showed.** Over six seeds 15 of 24 such attackers lost their tiles, against 22 on dad6e3a.

**Cause.** On dad6e3a, 7 of the 12 first challenges in three seeds were about tiles that an honest peer had attested, and whose inputs that attester should have served. Those hit attackers only because they serve nobody. Now every
first challenge is about a hidden tile, so attackers who hide nothing keep their tiles, and those who do are challenged later. We did not trace why the attesters had failed.

**Fix.** What matters is how many hidden tiles count. An owner now rests as soon as one panel has waited in vain, 12 blocks sooner than before. Once it has been suspended, its tiles need a whole line of attesters, as in a run of rounds, so it cannot hide another.
We did not bring back challenges of an owner whose attester has served the inputs. A liar need only serve its true tiles to avoid them, while honest owners with full uplinks would face them often.

**Cost.** An owner that has been suspended sends each bundle to several attesters for the rest of the run.

**Test.** `test_every_liar_that_hides_its_inputs_is_suspended_and_never_hides_a_counted_tile_again` in `tests/lab/test_attacks.py`.

**Since then,** `test_every_liar_that_hides_its_inputs_is_suspended_and_never_hides_a_counted_tile_again` has gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
