"""A crew with members to spare has thousands of certificates, and a hostile leader can pick the seed."""

from itertools import combinations

import pytest

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules import leaders, odds

from .bench import Bench

MEMBERS, HOSTILE = 100, 15


@pytest.mark.parametrize(("batch_ms", "steps"), [(100, 1), (1000, 0)])
def test_no_choice_of_a_seed_lets_allies_lead_a_whole_closing(batch_ms, steps):
    """With slow batches the first seed comes from trials, which make no step."""
    bench = Bench(MEMBERS, slack=5)
    bench.commit(*(bench.announcement(member, batch_ms=batch_ms) for member in range(MEMBERS)))
    liar, successor = bench.view.leaders[:2]
    hostile = {liar, *bench.view.leaders[-(HOSTILE - 1) :]}
    first, *others = bench.current.works
    closers = odds.closers(HOSTILE, MEMBERS)

    def suits_them(tally):
        state = bench.state.draft()
        state.rings.seed = derive("seed", tally.signed.signature)
        state.turn = leaders.turn_of(state, successor)
        return hostile.issuperset(leaders.order(state)[:closers])

    choices = (bench.tally(first.name, signers) for signers in combinations(first.crew, HOSTILE + 1))
    chosen = next(filter(suits_them, choices))
    # Once every share has entered by itself, a fuller and cheaper tally is no news.
    singles = [bench.tally(work.name, [member]) for work in (first, *others) for member in work.crew]
    bench.commit(chosen, *singles, strict=False)
    if steps:
        bench.commit(*bench.certify_all(), bench.step(), strict=False)
    assert bench.training.step == steps
    assert bench.state.rings.ring.doublings > 20, "the ring pays for the choice"
    assert not hostile.issuperset(bench.view.leaders[:closers])
