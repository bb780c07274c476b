"""What a step must show of its gradients, and how long its checks take. All times are simulated."""

from collections import Counter

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks import statement_in
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.training import confirmations
from swarmgrad.protocol.types.blocks import Roots
from swarmgrad.protocol.types.run import Rules
from swarmgrad.protocol.types.statements import Checked, Proof


@pytest.mark.parametrize("local_steps", [1, 2])
def test_a_step_needs_each_contributors_root_as_it_was_used(local_steps):
    skirmish = Skirmish(None, 7, 1, task_options={"floats": 64, "local_steps": local_steps}).run()
    swarm, block = skirmish.simulation, skirmish.checker.blocks[0]

    def extend(roots):
        view = ledger.genesis(swarm.run, swarm.run_id, FakeVerifier())
        return ledger.extend(view, ledger.sealed(view, replace(block, work=replace(block.work, roots=roots))))

    true = confirmations.unpack(block.work.roots)
    assert extend(confirmations.pack(true)).state.training.step == 1
    one, other, *_ = true
    for wrong, reason in [
        (
            confirmations.pack({peer: root for peer, root in true.items() if peer != one}),
            "an unconfirmed gradient",
        ),
        (confirmations.pack(true | {one: bytes(32)}), "an unconfirmed gradient"),
        (confirmations.pack(true | {one: true[other], other: true[one]}), "an unconfirmed gradient"),
        (confirmations.pack(true | {7: bytes(32)}), "does not train"),
        (Roots(block.work.roots.authors, block.work.roots.roots[1:]), "malformed"),
    ]:
        with pytest.raises(Invalid, match=reason):
            extend(wrong)


@pytest.mark.parametrize(("peers", "lead"), [(2, 1), (7, 1), (20, 3)])
def test_in_a_calm_step_each_member_checks_as_many_gradients_as_the_lead(peers, lead):
    skirmish = Skirmish(None, peers, 5, gradient_seconds=3).run()
    checks = Counter(host for _, host, note in skirmish.simulation.notes if note.event == "checked")
    assert checks == dict.fromkeys(range(peers), 5 * lead)
    assert skirmish.applied_at[5] < 5 * 1.2 * 3 * (1 + lead)
    assert all(block.work.share_of(peer) == 1 for block in skirmish.checker.blocks[:5] for peer in checks)


def test_a_member_sends_two_reports_and_reads_only_those_of_its_committees_arc():
    skirmish, reports, read = Skirmish(None, 60, 1, rules=Rules(mesh_peers=8), gradient_seconds=1), set(), []

    def observe(host, effect):
        told = statement_in(effect.message) if isinstance(effect, Send) else None
        if (
            isinstance(told, Checked)
            and getattr(effect.message, "signed", effect.message).signer == host.number
        ):
            reports.add(told)
        read.extend([len(told.reports)] if isinstance(told, Proof) else ())

    skirmish.simulation.observers.append(observe)
    view = skirmish.checker.view
    skirmish.run()
    arc = -(-60 // len(view.grid.committees))
    assert len(reports) == 2 * 59 and arc <= 30 and arc < max(read) <= 2 * arc + view.lines.confirming.lead


@pytest.mark.parametrize("peers", [7, 20])
def test_a_slow_checker_does_not_set_the_pace(peers):
    machines = [Profile(1 if peer else 6) for peer in range(peers)]
    slowed = Skirmish(None, peers, 16, machines=machines).run().applied_at
    calm = Skirmish(None, peers, 3, gradient_seconds=1).run().applied_at[3] / 3
    assert slowed[1] < 2 * calm and slowed[16] - slowed[8] < 8 * 1.5 * calm
