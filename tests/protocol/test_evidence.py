"""Each condition of each checker, met by an attempt to frame an honest peer or to hide a lie."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training import bounds, gradients
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials import claims, evidence
from swarmgrad.protocol.rules.trials.claims import check
from swarmgrad.protocol.types.statements import (
    MAX_PATH_BYTES,
    Accusation,
    Attestation,
    Charge,
    Holdings,
    Input,
    read,
)

from swarmgrad.errors import Invalid
from swarmgrad.protocol.types.blocks import Equivocation, Finding
from swarmgrad.protocol.types.commits import Phase, Vote
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.signing import Domain

OTHER = b"\1" * 32
SLICE = Input(1, 1, 0, 2, 8, OTHER, bytes(16), OTHER, b"", OTHER)


def vote(phase=Phase.AUDITED, subject=bytes(32), height=1, round=0):
    return Vote(height, round, phase, subject, bytes(48))


def resigned(court, signed, **changes):
    return court.sign(signed.signer, replace(read(signed), **changes))


@pytest.mark.parametrize("second", [vote(subject=OTHER), vote(Phase.EMPTY)])
def test_two_prevotes_in_one_round_prove_cheating(court, second):
    proof = Equivocation(court.sign(1, vote()), court.sign(1, second))
    assert evidence.check_equivocation(court.view, proof) == 1


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (vote(), vote()),
        (vote(), vote(subject=OTHER, height=2)),
        (vote(), vote(subject=OTHER, round=1)),
        (vote(), vote(Phase.PRECOMMIT, OTHER)),
        (vote(Phase.TIMEOUT), vote(Phase.TIMEOUT, OTHER)),
        (Holdings(1, 0, ()), Holdings(1, 0, ((0, bytes(16)),))),
        (SLICE, replace(SLICE, column=1, digest=bytes(32))),
        (SLICE, replace(SLICE, draw=b"a rival's beacon", digest=bytes(32))),
        (SLICE, replace(SLICE, state_hash=bytes(32), digest=bytes(32))),
        (SLICE, vote()),
    ],
    ids=[
        "same",
        "heights",
        "rounds",
        "phases",
        "wishes",
        "reports",
        "columns",
        "batches",
        "parents",
        "types",
    ],
)
def test_what_an_honest_process_signs_is_no_equivocation(court, first, second):
    with pytest.raises(Invalid, match="do not conflict"):
        evidence.check_equivocation(court.view, Equivocation(court.sign(1, first), court.sign(1, second)))


def test_a_peer_restored_from_an_old_disk_is_not_framed(court):
    proof = Equivocation(court.sign(1, vote()), court.sign(1, vote(subject=OTHER), nonce=b"restored"))
    with pytest.raises(Invalid, match="same process"):
        evidence.check_equivocation(court.view, proof)
    with pytest.raises(Invalid, match="bad signature"):
        evidence.check_equivocation(court.view, replace(proof, second=replace(proof.second, nonce=bytes(8))))


def test_an_equivocation_needs_both_signatures_of_one_peer_in_this_run(court):
    true, rival = court.sign(1, vote()), vote(subject=OTHER)
    elsewhere = Domain(OTHER).sign(court.identities[1], 1, bytes(8), rival)
    for false in court.sign(2, rival), court.sign(1, rival, by=2), elsewhere:
        for proof in Equivocation(true, false), Equivocation(false, true):
            with pytest.raises(Invalid, match=r"same process|bad signature"):
                evidence.check_equivocation(court.view, proof)


def form(court, signed, charge=Charge.GRADIENT, **details):
    return evidence.check_form(court.view, Accusation(1, charge, signed, **details))


def test_the_accused_must_have_signed_the_statement(court):
    signed, _ = court.input(1)
    assert form(court, signed) == (1,)
    altered = replace(signed, body=encode(replace(read(signed), digest=OTHER)))
    for forged in altered, replace(signed, signer=2):
        with pytest.raises(Invalid, match="bad signature"):
            form(court, forged)
    with pytest.raises(Invalid, match="unknown signer"):
        form(court, replace(signed, signer=20))


@pytest.mark.parametrize("charge", [Charge.TILE, Charge.SLICE])
def test_the_charge_must_fit_the_statement(court, charge):
    with pytest.raises(Invalid, match="expected a statement"):
        form(court, court.input(1)[0], charge)


def test_an_accusation_holds_nothing_that_its_charge_does_not_need(court):
    (given, _), (tile, _), (_, recipe, _) = court.input(1), court.tile(1), court.claim(1)
    with pytest.raises(Invalid, match="needless recipe"):
        form(court, given, recipe=recipe)
    with pytest.raises(Invalid, match="be uncomputable"):
        form(court, tile, Charge.TILE, gross=False)
    with pytest.raises(Invalid, match="no such column"):
        form(court, resigned(court, given, column=court.view.grid.columns))


def test_an_ally_cannot_sign_a_tile_that_is_dear_or_impossible_to_try(court):
    given, others = court.input(3)[0], read(court.tile(1)[0]).inputs[1:]
    for inputs, reason in [
        ((given,) * (3 * court.view.grid.columns + 4), "impossible tile"),
        # With fewer inputs, the tile's other fields would be too long as well.
        ((replace(given, body=bytes(bounds.MAX_INPUT_BYTES + 1)), *others), "oversized statement"),
        # Wrong today and right once peer 20 has joined, which would make its honest accuser a liar.
        ((replace(given, signer=20),), "stranger's input"),
    ]:
        with pytest.raises(Invalid, match=reason):
            form(court, resigned(court, court.tile(1)[0], inputs=inputs), Charge.TILE)


def test_a_liar_cannot_pad_its_input_until_no_block_could_hold_it(court):
    signed, _ = court.input(1)
    padded = encode([*msgspec.msgpack.decode(signed.body), bytes(1000)])
    with pytest.raises(Invalid, match="malformed"):
        read(replace(signed, body=padded))
    largest = Input(1 << 48, 1 << 48, 1 << 48, 1024, 8, OTHER, bytes(16), OTHER, bytes(MAX_PATH_BYTES), OTHER)
    assert len(encode(largest)) <= bounds.MAX_INPUT_BYTES


def test_an_attester_answers_only_for_the_tile_that_it_signed(court):
    (tile, _), (other, _) = court.tile(1), court.tile(1, row=1)
    attestation = Attestation(1, 0, 0, tile.digest)
    assert form(court, tile, Charge.TILE, attestation=court.sign(2, attestation)) == (1, 2)
    with pytest.raises(Invalid, match="something else"):
        form(court, other, Charge.TILE, attestation=court.sign(2, attestation))
    with pytest.raises(Invalid, match="bad signature"):
        form(court, tile, Charge.TILE, attestation=court.sign(2, attestation, by=3))
    given = court.input(1)[0]
    with pytest.raises(Invalid, match="something else"):
        form(court, given, attestation=court.sign(2, Attestation(1, 0, 0, given.digest)))


def test_a_slice_is_judged_only_by_the_recipe_that_was_signed(court):
    claim, recipe, _ = court.claim(1)
    assert form(court, claim, Charge.SLICE, recipe=recipe) == (1,)
    for false in None, replace(recipe, weights=(2, 1)), replace(recipe, radius=0.0):
        with pytest.raises(Invalid, match="not the recipe"):
            form(court, claim, Charge.SLICE, recipe=false)
    for changes, reason in [
        ({"height": 2}, "not the recipe"),
        ({"weights": (1,)}, "number of weights"),
        ({"tiles": recipe.tiles * 20, "weights": (1,) * 40}, "impossible slice"),
    ]:
        claim, odd, _ = court.claim(1, **changes)
        with pytest.raises(Invalid, match=reason):
            form(court, claim, Charge.SLICE, recipe=odd)


def test_exhibits_are_fixed_by_the_accused_and_not_by_the_accuser(court):
    (tile, bundle), (claim, recipe, tiles) = court.tile(1), court.claim(1)
    for accusation, blobs in [
        (Accusation(1, Charge.TILE, tile), [bundle]),
        (Accusation(1, Charge.SLICE, claim, recipe=recipe), tiles),
    ]:
        assert evidence.exhibits(court.view, accusation) == [(blob.digest, blob.size) for blob in blobs]
        assert check(claims.Claim(court.view, accusation, blobs)) is Finding.INNOCENT


def is_right(court, tile, bundle):
    return check(claims.Claim(court.view, Accusation(1, Charge.TILE, tile), [bundle])) is Finding.INNOCENT


@pytest.mark.parametrize("lie", [{"digest": OTHER}, {"lengths": b"12"}, {"norm": 1.0}])
def test_each_part_of_an_outcome_is_checked(court, lie):
    tile, bundle = court.tile(1)
    assert not is_right(court, resigned(court, tile, outcome=replace(read(tile).outcome, **lie)), bundle)
    claim, recipe, tiles = court.claim(1)
    result = read(claim).result
    false = resigned(court, claim, result=replace(result, outcome=replace(result.outcome, **lie)))
    assert not evidence.is_right(court.view, Accusation(1, Charge.SLICE, false, recipe=recipe), tiles)


@pytest.mark.parametrize(
    "stray",
    [{"height": 2}, {"step": 2}, {"column": 1}, {"columns": 9}, {"state_hash": OTHER}, {"digest": OTHER}],
)
def test_an_owner_answers_for_an_input_that_does_not_belong(court, stray):
    assert not is_right(court, *court.tile(1, [court.input(3), court.input(4, **stray)]))


def test_an_owner_answers_for_an_input_that_nobody_signed(court):
    signed, blob = court.input(4)
    for false in court.sign(4, read(signed), by=1), replace(signed, body=b"junk"), court.sign(4, vote()):
        assert not is_right(court, *court.tile(1, [court.input(3), (false, blob)]))


def test_an_owner_is_not_blamed_for_a_liar_s_input(court):
    lie = court.input(4, -1000 * court.gradient(4))
    assert is_right(court, *court.tile(1, [court.input(3), lie]))


def test_a_gradient_is_judged_against_its_signer_s_batch(court):
    expected = Answer(read(court.input(1)[0]).root)

    def finding(signed, blob):
        return check(claims.Claim(court.view, Accusation(1, Charge.GRADIENT, signed), [blob], expected))

    assert finding(*court.input(1)) is Finding.INNOCENT
    for lie in -court.gradient(1), court.gradient(2), court.gradient(1) + np.float32(0.01):
        assert finding(*court.input(1, lie)) is Finding.GUILTY
    codec, spec = court.view.codec(), gradients.signed(court.view, court.input(1)[0])
    rerolled = Contribution.of(codec, spec, codec.encode(court.gradient(1), b"chosen rounding"))
    assert finding(court.sign(1, rerolled.statement(1, 0)), rerolled.inputs[0]) is Finding.GUILTY


def test_an_exact_input_is_wrong_if_one_bit_is(court):
    signed, blob = court.input(1)
    assert evidence.exhibits(court.view, Accusation(1, Charge.GRADIENT, signed)) == []
    codec, spec = court.view.codec(), gradients.signed(court.view, signed)
    true = codec.encode(court.gradient(1), spec.rounding_key)
    for place in range(0, blob.size, 7):
        data = bytearray(blob.data)
        data[place] ^= 1
        made = Contribution.of(codec, spec, [data, *true[1:]])
        lie = Accusation(1, Charge.GRADIENT, court.sign(1, made.statement(1, 0)))
        guilty = check(claims.Claim(court.view, lie, expected=Answer(read(signed).root))) is Finding.GUILTY
        assert guilty == (
            place < 8 or (codec._packed_blocks(0, data) != codec._packed_blocks(0, blob.data)).any()
        )
