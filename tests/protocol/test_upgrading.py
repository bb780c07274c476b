"""A run goes over from revision 1 to 2 while its members lie, sleep and err, and keeps all its promises."""

import pytest

from swarmgrad.protocol.rules import snapshots
from swarmgrad.protocol.types.canonical import canonical

from . import attacks
from .bench import wrong_result
from .swarm import Swarm
from .test_inheritance import successor


class Upgrading(Swarm):
    """After each block it goes on from the stored state, as a restart or a snapshot does."""

    def __init__(self, members, attack, seed):
        super().__init__(members, attack, seed=seed, revision=1, checkpoint_steps=4)
        self.faulty[min(self.honest)] = lambda work: wrong_result(work.name)

    def announcement(self, member, height=None, **fields):
        is_upgraded = member in self.honest and self.training.step >= 4
        return super().announcement(member, height, revision=2 if is_upgraded else 1, **fields)

    def _announcements(self):
        yield from (usual := list(super()._announcements()))
        behind = self.awake.intersection(self.honest).difference(entry.member for entry in usual)
        for member in sorted(behind) if self.training.step >= 4 else ():
            if self.state.roll.profiles[member].revision == 1:
                yield self.announcement(member, batch_ms=self._offer(member))

    def commit(self, *entries, **options):
        block = super().commit(*entries, **options)
        stored = snapshots.view_at(self.view, self.commits[-1].block, canonical(self.state))
        assert stored.state == self.state
        vars(self.view)["state"] = stored.state
        return block


@pytest.mark.parametrize("members", [8, 20, 60])
@pytest.mark.parametrize("attack", [attacks.Lie, attacks.TwoRoots, attacks.Erratic, attacks.Everything])
def test_the_promises_hold_across_the_change_and_in_a_successor(members, attack):
    swarm = Upgrading(members, attack(), seed=members)
    sleepers = sorted(swarm.honest)[1 : 1 + members // 10]
    while swarm.state.revision == 1:
        swarm.asleep = {member for member in sleepers if (swarm.now // 20 + member) % 2}
        assert swarm.run(steps=1, seconds=300).now < 3000
    step = swarm.training.step
    assert swarm.run(steps=12, seconds=1000).training.step == step + 12
    assert successor(swarm).run(steps=2, seconds=600).training.step == step + 14
