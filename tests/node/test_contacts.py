"""Whom an invitation tells its holder to call."""

from dataclasses import replace

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.setup.invitations import choose_contacts


def test_every_member_who_is_here_can_be_a_contact_however_often_others_announce_themselves():
    swarm = WatchedSwarm(10, hidden=[1])
    swarm.advance(3, swarm.hosts)
    swarm.leave(swarm.hosts[2:3], 30)
    state = swarm.view.state.draft()
    state.roll.announced[-3:] = [state.height + 1] * 3
    view, keys = replace(swarm.view, state=state), [member.key for member in state.roll.members]
    drawn = {key for _ in range(100) for key, _ in choose_contacts(view, keys[0], "")}
    assert drawn == set(keys[3:])
