"""The exchange without tiles, where few train: inputs and slices come from whoever holds them."""

from collections import Counter
from functools import partial

import numpy as np
import pytest
from msgspec import structs

from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.shift import shifts
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.effects import Note, Send
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.debts import endings
from swarmgrad.protocol.rules.training import confirmations, roots
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.step.intake import Intake
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.step.slicer import VERSIONS
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.messages import Piece
from swarmgrad.protocol.types.statements import Call, Input, Plan, Tile

HOSTILE = 1, 2, 3


def swarm_of(peers=20, attack="", **options):
    hostile = range(1, 1 + peers * 15 // 100) if attack else ()
    rules = {"few_train": True} | options.pop("rules", {})
    return WatchedSwarm(peers, hostile=hostile, attack=attack, rules=rules, **options)


def left_out(swarm):
    works = simulated_records(swarm).works()
    return {peer for view, work in works for peer in view.authors if work.share_of(peer) != 1}


def test_a_trainer_shares_its_upload_and_quick_uplinks_take_more():
    swarm = swarm_of(options={"floats": 4096}, delay=0.02)
    for host in swarm.hosts:
        host.profile.upload_bytes_per_second = 20_000 if host.number % 2 else 100_000
    swarm.advance(4)
    pieces, tiles = swarm.sent(Piece), swarm.sent(Tile)
    swarm.advance(6)
    by_speed = Counter(host.number % 2 for host, *_ in pieces)
    needed = {(piece.height, piece.word.signer, piece.column, *send.to) for _, send, piece in pieces}
    assert by_speed[0] > 2 * by_speed[1] > 0 and not tiles
    assert sum(host.number == piece.word.signer for host, _, piece in pieces) < len(pieces) / 3
    assert len(pieces) < 1.05 * len(needed)


@pytest.mark.parametrize("attack", ["renege", "trickle", "false-pieces", "hog", "lurk", "selective"])
def test_hostile_sources_keep_no_honest_gradient_out(attack):
    swarm = swarm_of(attack=attack)
    swarm.advance(12, swarm.hosts[4:], seconds=30)
    assert left_out(swarm) <= set(HOSTILE) and not any(block.redraw for block in swarm.checker.blocks)


@pytest.mark.parametrize("attack", ["", "renege"])
def test_members_with_no_link_to_a_line_get_its_inputs(attack):
    swarm = swarm_of(40, attack, hidden=range(8, 40))
    swarm.advance(4, swarm.hosts[7:])
    assert not any(block.redraw for block in swarm.checker.blocks)
    assert left_out(swarm) <= swarm.checker.hostile


def test_inputs_spread_along_rows_and_columns_beyond_a_mesh():
    swarm = swarm_of(60, rules={"mesh_peers": 4})
    swarm.advance(4, swarm.hosts)
    assert not left_out(swarm) and min(len(host.links) for host in swarm.hosts) < 50


def test_a_root_without_inputs_is_tried_although_its_author_hides_it_from_the_line():
    swarm = swarm_of(attack="tease")
    swarm.advance(25)
    assert swarm.checker.view.state.trials.convicted.keys() == set(HOSTILE)
    assert left_out(swarm) <= set(HOSTILE)


def test_a_line_checks_a_trainer_whose_votes_have_missed_the_last_certificates():
    swarm, checked = swarm_of(), Counter()
    swarm.advance(2, swarm.hosts)
    calls = swarm.sent(Call)

    def hear_nobody(host, effect):
        if isinstance(effect, Note) and effect.event == "committed":
            host.peer.ctx.unheard = host.peer.ctx.view.authors
            host.peer.ctx.heard = {
                p: at for p, at in host.peer.ctx.heard.items() if p not in host.peer.ctx.unheard
            }
        elif isinstance(effect, Note) and effect.event == "checked":
            checked[effect.fields["step"]] += 1

    swarm.observers.append(hear_nobody)
    swarm.advance(4, swarm.hosts)
    assert len(checked) >= 4 and not calls and not left_out(swarm)


@pytest.mark.usefixtures("no_second_chance")
def test_a_wrong_slice_is_tried_on_the_inputs():
    swarm = swarm_of(attack="bad-slice")
    swarm.advance(12)
    assert swarm.checker.view.state.membership.banned == set(HOSTILE)


def test_the_records_have_every_input_and_no_slice_shifts_beyond_its_radius():
    swarm = swarm_of(attack="withhold", archive=True)
    swarm.advance(5, swarm.hosts)
    for record in list(simulated_records(swarm).steps())[:4]:
        for part in record.slices:
            assert [given.peer for given in part.inputs] == bitmap.unpack(part.result.contributors)
        assert all(shift.distance == 0 for shift in shifts(record, ()))
        assert all(shift.distance <= shift.radius for shift in shifts(record, HOSTILE))


def test_a_leader_that_leaves_a_gradient_out_only_delays_its_batches(monkeypatch):
    swarm, plan = swarm_of(), Planner.plan
    view = swarm.checker.view
    victim = min(view.authors)
    with monkeypatch.context() as picky:
        picky.setattr(Planner, "plan", lambda me: (columns := plan(me)) and tuple(c[1:] for c in columns))
        swarm.advance(1, swarm.hosts)
    assert left_out(swarm) == {victim}
    swarm.advance(8, swarm.hosts)
    works = simulated_records(swarm).works()
    draws = (then.dues.batch(p).draw for then, work in works for p in then.authors if work.share_of(p))
    used = Counter(ending for draw in draws for ending in endings(draw))
    assert [used[ending] for ending in endings(view.dues.batch(victim).draw)] == [1] * view.batches


def test_no_step_may_hold_a_part_of_a_gradient():
    swarm = swarm_of()
    view = swarm.checker.view
    swarm.advance(1)
    block = swarm.checker.blocks[0]
    first, *others = block.work.slices
    _, *rest = sorted(confirmations.unpack(block.work.roots).items())
    inputs = ledger.digest(b"".join(root for _, root in rest))
    thinner = structs.replace(
        first, contributors=bitmap.pack(dict(rest)), inputs=inputs, lengths=first.lengths[2:]
    )
    forged = structs.replace(block, work=structs.replace(block.work, slices=(thinner, *others)))
    with pytest.raises(Invalid, match="counts only in part"):
        ledger.extend(view, ledger.sealed(view, forged))


@pytest.mark.parametrize(("floats", "columns"), [(4096, 5), (3, 5)])
def test_a_root_allows_only_one_input_for_each_column(floats, columns):
    """The first has padding, and the second has columns without any piece."""
    codec, spec = Codec(floats, columns, Precision()), GradientSpec(0, 1, bytes(32), 8, bytes(16))
    made = Contribution.of(codec, spec, codec.encode(np.ones(floats, np.float32), spec.rounding_key))
    for column, (blob, path) in enumerate(zip(made.inputs, made.paths, strict=True)):
        is_input = partial(roots.is_input, codec, 0, made.statement(1, 0), column, path)
        data = bytes(blob.data)
        assert is_input(data) and not is_input(data[:-1])
        assert not any(
            is_input(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]) for at in range(blob.size)
        )


class Uneven(Attack):
    def plan(self, columns):
        return columns[0][1:], *columns[1:]

    def statement(self, statement):
        if isinstance(statement, Plan):  # Its honest code would not spread this.
            self.send(self.victims, self.sign_as_twin(statement))
        return statement


def test_no_honest_leader_inherits_a_plan_with_a_part_of_a_gradient():
    swarm = swarm_of(attack=f"{__name__}:Uneven")
    plans = swarm.sent(Plan)
    swarm.advance(20)
    uneven = {host.number for host, _, plan in plans if len(set(plan.columns)) > 1}
    assert uneven and uneven <= set(HOSTILE)


class Namesakes(Attack):
    """Plans a root for each trainer, and as one signs many roots that begin like it."""

    word = None

    def plan(self, columns):
        return tuple(tuple((author, b"n" * 16) for author, _ in column) for column in columns)

    def statement(self, statement):
        self.word = statement if isinstance(statement, Input) else self.word
        return statement

    def hears(self, received):
        plan = statement_in(received.message)
        if isinstance(plan, Plan) and self.word and plan.columns[0][0][1] == b"n" * 16:
            for number in range(40):
                word = self.sign_as_twin(structs.replace(self.word, root=b"n" * 31 + bytes([number])))
                self.send_later(0.05, Send(self.victims[:1], word, None, "control"))
            self.word = None
        return True


def test_a_plan_does_not_let_a_trainer_fill_a_member_with_roots(monkeypatch):
    offered, kept, on_word = set(), set(), Intake.on_word

    def counting(intake, signed, given, *opens):
        taken = on_word(intake, signed, given, *opens)
        offered.add(given.root)
        kept.add(len(intake.roots_of(signed.signer)))
        return taken

    monkeypatch.setattr(Intake, "on_word", counting)
    swarm_of(attack=f"{__name__}:Namesakes").advance(20)
    assert sum(root.startswith(b"n" * 16) for root in offered) == 40 and max(kept) <= VERSIONS
