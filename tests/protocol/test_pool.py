"""A leader's pool outlasts an error in a rule."""

from types import SimpleNamespace

from swarmgrad.protocol.consensus.pool import Pool
from swarmgrad.protocol.rules import evidence

from .bench import Bench


def test_an_entry_on_which_a_rule_fails_leaves_no_trace(monkeypatch):
    bench, errors = Bench(8).begin(), []
    pool = Pool(SimpleNamespace(mishandled=errors.append), bench.view)
    first, *others = bench.certify_all()
    for tally in others:
        pool.add(tally)
    with monkeypatch.context() as patch:
        settle = evidence.settle
        patch.setattr(evidence, "settle", lambda *given: 1 / 0 if given[2] == first.job else settle(*given))
        pool.add(first)
    assert pool.candidates() == others and len(errors) == 1
    pool.add(first)
    assert pool.candidates() == [*others, first] and pool.is_urgent
