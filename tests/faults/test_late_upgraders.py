"""An entry that fits the state before a block, but not the block itself, holds up no step."""

from swarmgrad.lab.watched import WatchedSwarm


def test_the_last_member_may_upgrade_in_the_step_before_the_new_rules_begin():
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 4}, revision=1, gradient=3)
    *early, late = swarm.hosts
    for host in early:
        host.profile.revision = 2
    swarm.restart(early)

    def is_last_step():
        state = swarm.checker.view.state
        return state.revision.coming and state.training.step == state.training.checkpoint[0] + 4

    assert swarm.run_until(is_last_step, 600)
    late.profile.revision = 2
    swarm.restart([late])
    goal = swarm.step + 2
    assert swarm.run_until(lambda: swarm.step >= goal, 30)
    assert swarm.checker.view.state.follows(2) and not swarm.noted("ignored")
