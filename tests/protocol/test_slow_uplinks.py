"""A member whose gradient cannot arrive within its step has it counted later, and delays nobody."""

from unittest.mock import patch

import pytest

from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.debts import LANES
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.statements import Deferral

SLOW = 3


def test_most_gradients_count_although_each_takes_two_steps_to_upload():
    machines = [Profile(1.5) for _ in range(4)]
    machines[SLOW] = Profile(1.5, upload_bytes_per_second=20e6 / 8, dialable=False)
    skirmish = Skirmish(None, 4, 48, machines=machines, task_options={"floats": 40_000}, scale=500).run()
    notes = [note for _, peer, note in skirmish.simulation.notes if peer == SLOW]
    computed = sum(note.event == "computed" for note in notes)
    used = sum(block.work.share_of(SLOW) for block in skirmish.checker.blocks if block.work)
    assert used >= max(computed / 2, 5)
    assert skirmish.applied_at[48] < 48 * (2.5 + 1.5) and not (skirmish.banned or skirmish.suspended)


def test_a_gradient_is_deferred_only_by_its_member_and_before_its_batch_is_due_again():
    swarm = WatchedSwarm(12)
    swarm.advance(2)
    take = TileOwner.on_input
    with (
        patch.object(TileOwner, "on_input", lambda o, s, *rest: s.signer == SLOW or take(o, s, *rest)),
        patch.object(Contributor, "_submit"),
    ):
        swarm.crash(swarm.hosts[SLOW - 1])
        swarm.advance(LANES + 2)
    view = swarm.checker.view

    def deferral(step, member=SLOW, signer=SLOW):
        return view.domain.sign(swarm.hosts[signer].identity, member, bytes(8), Deferral(view.height, step))

    last = view.state.training.step
    for step in range(last - LANES + 2, last + 1):
        ledger.check_entry(view, deferral(step))
    due_now, coming, used, forged = (last + 1 - LANES,), (last + 1,), (last, 0, 0), (last, SLOW, 0)
    unconfirmed = last, SLOW - 1, SLOW - 1
    for wrong in due_now, coming, used, forged, unconfirmed:
        with pytest.raises(Invalid):
            ledger.check_entry(view, deferral(*wrong))
    assert len(ledger.select_entries(view, [deferral(last), deferral(last)])[0]) == 1


@pytest.mark.parametrize("seed", range(2))
def test_owners_whose_uplinks_are_always_full_are_not_punished(seed):
    machines = [
        Profile(delay_seconds=0.07, upload_bytes_per_second=mbit * 1e6 / 8) for mbit in range(4, 60, 4)
    ]
    options = {"task_options": {"floats": 40_000}, "scale": 250}
    skirmish = Skirmish(None, len(machines), 40, seed, machines=machines, **options).run()
    assert not (skirmish.banned or skirmish.suspended)
