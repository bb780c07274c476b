"""Plans, blocks and junk that would cost honest peers time or memory."""

from collections import Counter

import pytest
from swarmgrad.protocol.types.statements import Complaint, Plan

from swarmgrad.lab.attacks import parts_for, statement_in
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.types.commits import Certified, Phase
from swarmgrad.protocol.types.messages import WantTile
from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, encode


def test_a_commit_without_its_audit_is_completed_and_passed_on_once():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="swarmgrad.lab.attacks.proposals:Stripper")
    certificates = swarm.sent(Certified)
    swarm.advance(40)
    stripped = [
        (host.number, commit.height)
        for host, _, commit in certificates
        if commit.phase is Phase.PRECOMMIT and commit.audit is None and host.number < 12
    ]
    assert 0 < len(stripped) == len(set(stripped))
    assert not swarm.noted("round")


def count_honest_sends(skirmish, weigh):
    """Sums `weigh(send)` over all that each honest peer sends."""
    totals = Counter()

    def observe(host, effect):
        if isinstance(effect, Send) and host.number not in skirmish.attackers:
            totals[host.number] += weigh(effect) * len(effect.to)

    skirmish.simulation.observers.append(observe)
    return totals


def urgent_bytes(send):
    return len(encode(send.message)) if send.urgency == "control" else 0


def test_hostile_leaders_cannot_choose_their_successors():
    hostile, profiles = [3, 10, 17, 24, 31, 38], [Profile() for _ in range(40)]
    for peer in hostile:
        profiles[peer].parts = parts_for(
            "swarmgrad.lab.attacks.proposals:Dynasty", first_step=2, settings={}, allies=hostile
        )
    simulation = Simulation(profiles, steps=60)
    checker, leaders = Checker(simulation, frozenset(hostile)), {}

    def finished():
        leaders[checker.view.height] = checker.view.leader(0)
        return checker.view.state.training.step == 60

    assert simulation.run_until(finished, 300)
    assert 0 < sum(leader in hostile for leader in leaders.values()) < len(leaders) / 3


def test_a_plan_of_phantom_tiles_sets_off_no_storm_of_requests():
    skirmish = Skirmish("swarmgrad.lab.attacks.proposals:Sprawl", 14, steps=20)
    requests = count_honest_sends(skirmish, lambda send: isinstance(send.message, WantTile))
    plans = []
    skirmish.simulation.observers.append(
        lambda _, effect: isinstance(effect, Send) and plans.append(statement_in(effect.message))
    )
    skirmish.run()
    assert any(isinstance(plan, Plan) and len(plan.columns[0]) > 1000 for plan in plans)
    assert requests.total() < 100


def test_ballast_is_neither_kept_nor_passed_on():
    skirmish, kept = Skirmish("swarmgrad.lab.attacks.network:Ballast", 8, steps=6), []
    sent, victim = count_honest_sends(skirmish, urgent_bytes), skirmish.simulation.hosts[0].peer

    def weigh_queue(*_):
        queue = victim._early._queues.get(7, ())
        kept.append(sum(len(getattr(item.message, "block", b"")) for item in queue))

    skirmish.simulation.observers.append(weigh_queue)
    skirmish.run()
    assert 0 < max(kept) <= MAX_MESSAGE_BYTES
    assert max(sent.values()) < MAX_BLOCK_BYTES
    assert len(victim._server._served) < 24


def test_old_blocks_do_not_overtake_the_step():
    totals = []
    for attack in None, "greedy":
        skirmish = Skirmish(attack, 8, steps=40)
        totals.append(count_honest_sends(skirmish, urgent_bytes))
        skirmish.run()
    assert totals[1].total() < 2 * totals[0].total()


def test_a_spoiled_plan_costs_its_authors_round_and_not_its_successors():
    skirmish, views = Skirmish("swarmgrad.lab.attacks.proposals:Bequest", 32, steps=40), {}
    checker = skirmish.checker
    skirmish.simulation.observers.append(lambda *_: views.setdefault(checker.view.height, checker.view))
    skirmish.run()
    spoiled = [
        block.round
        for block in checker.blocks[1:-1]
        if [views[block.height].leader(round) in skirmish.attackers for round in (0, 1)] == [True, False]
    ]
    assert set(spoiled) == {1}


def test_a_proposal_that_names_blobs_of_another_size_crashes_nobody():
    skirmish = Skirmish("swarmgrad.lab.attacks.proposals:Misfit", 14, steps=20).run()
    assert any(block.round for block in skirmish.checker.blocks)


@pytest.mark.parametrize("peers", [8, 20])
@pytest.mark.parametrize("at", ["start", "inputs", "tiles"])
def test_an_early_plan_draws_no_complaint_and_costs_only_its_own_round(at, peers):
    machines = [Profile(0.5 + peer / peers / 10, upload_bytes_per_second=1e6) for peer in range(peers)]
    skirmish = Skirmish(
        "swarmgrad.lab.attacks.proposals:Hustle", peers, 30, settings={"at": at}, machines=machines,
        task_options={"floats": 4000}, scale=100,
    )  # fmt: skip
    checker, leaders = skirmish.checker, {}
    complaints = count_honest_sends(skirmish, lambda send: isinstance(statement_in(send.message), Complaint))
    skirmish.simulation.observers.append(
        lambda *_: leaders.setdefault(checker.view.height, checker.view.leader)
    )
    skirmish.run()
    failed = {leaders[block.height](round) for block in checker.blocks[1:] for round in range(block.round)}
    assert not complaints.total() and not any(block.redraw for block in checker.blocks)
    assert failed and failed <= skirmish.attackers
