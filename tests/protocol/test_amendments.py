"""The organizer can propose a change, but only a quorum can make it."""

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.revisions import KNOWN
from swarmgrad.protocol.types.amendments import Change, Motion
from swarmgrad.protocol.types.entries import Amendment
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Workload

from .bench import Bench


def amendment(bench, at=None, then="train", signer=0, **change):
    motion = Motion(bench.state.amendments.proposed + 1, encode(Change(**change)), at, then)
    height = bench.state.height
    return Amendment(height, motion, bench.identities[signer].sign(bench.domain.amendment(height, motion)))


def say(bench, members, **fields):
    bench.commit(*(bench.announcement(member, batch_ms=1000, **fields) for member in members))


def agree(bench, members):
    say(bench, members, consent=bench.state.amendments.pending.name)


def paused():
    bench = Bench(7).begin()
    bench.commit(amendment(bench, then="pause"))
    agree(bench, range(5))
    bench.calm_step()
    bench.calm_step()
    assert bench.state.amendments.paused_at and bench.current is None
    return bench


def test_a_new_size_of_steps_needs_a_quorum_and_begins_two_steps_later():
    bench, sizes = Bench(7).begin(), []
    with pytest.raises(Invalid, match="forged"):
        bench.commit(amendment(bench, workload=Workload(9, 9), signer=1))
    bench.commit(amendment(bench, workload=Workload(9, 9)))
    for members in range(4), [], [], [4], [], []:
        if members:
            agree(bench, members)
        bench.calm_step()
        sizes.append(bench.training.last_step.divisor)
    assert sizes == [7, 7, 7, 7, 7, 9]


def test_an_amendment_without_consent_lapses_at_its_step():
    bench = Bench(7).begin()
    bench.commit(amendment(bench, at=2, then="end"))
    for _ in range(3):
        bench.calm_step()
    assert bench.state.amendments.pending is None and bench.training.ending is None


def test_a_run_can_be_made_longer_at_its_last_step():
    bench = Bench(7, steps=1).begin()
    bench.commit(amendment(bench, steps=2))
    agree(bench, range(7))
    bench.calm_step()
    bench.calm_step()
    assert (bench.training.step, bench.training.ending) == (2, "finished")


def test_a_stalled_run_can_be_ended():
    bench = Bench(7).begin()
    bench.commit(amendment(bench, then="end"))
    agree(bench, range(7))
    bench.close()
    assert (bench.training.step, bench.training.ending) == (0, "finished")


def test_a_quorum_ends_a_pause_and_what_was_drafted_for_it_is_void():
    bench = paused()
    bench.commit(amendment(bench, then="pause", steps=50))
    late = amendment(bench, then="pause", steps=60)
    say(bench, range(5), resume=bench.state.amendments.paused_at)
    assert bench.current and bench.state.amendments.pending is None
    with pytest.raises(Invalid, match="in between"):
        bench.commit(late)


def test_nobody_expires_during_a_pause():
    bench = paused()
    for _ in range(15 * 24):
        bench.commit(seconds=3600, voters=range(5))
    say(bench, range(5), resume=bench.state.amendments.paused_at)
    bench.commit(seconds=3600, voters=range(5))
    assert not bench.state.roll.former


def test_later_rules_begin_once_enough_voters_know_them_at_two_checkpoints():
    bench = Bench(20, checkpoint_steps=1).begin()
    say(bench, range(16), revision=KNOWN + 1)
    for _ in range(4):
        bench.calm_step()
    say(bench, [16], revision=KNOWN + 1)
    bench.calm_step()
    assert bench.state.revision == KNOWN
    bench.calm_step()
    with pytest.raises(Invalid, match="later swarmgrad"):
        bench.commit()
