import random
from types import SimpleNamespace

import blspy
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmgrad.crypto import keys
from swarmgrad.crypto.keys import Identity, Verifier, Word

PEERS = [Identity(number.to_bytes(32)) for number in range(120)]
ALICE, BOB = PEERS[1:3]
INFINITY_G1, INFINITY_G2 = b"\xc0" + bytes(47), b"\xc0" + bytes(95)
OUTSIDE_G1, OUTSIDE_G2 = (4 | 1 << 383).to_bytes(48), (2 | 1 << 767).to_bytes(96)


def negated(point):
    return bytes([point[0] ^ 0x20]) + point[1:]


def test_keys_follow_from_the_seed_and_never_change():
    assert ALICE.key.hex() == "4cb5abf6ad79fbf5abbccafcc269d85cd2651ed4b885b5869f241aedf0a5ba29"
    assert ALICE.bls_sign(b"m").hex().startswith("ac67a0546b2139a2115bb6a75d238e04f70d2f304d76628003e5")


def test_ed25519_agrees_with_openssl():
    signature = Ed25519PrivateKey.from_private_bytes(ALICE.seed).sign(b"m")
    assert ALICE.sign(b"m") == signature
    assert Verifier().verify(ALICE.key, b"m", signature)
    assert not Verifier().verify(ALICE.key, b"n", signature)
    assert not Verifier().verify(BOB.key, b"m", signature)


def test_bls_agrees_with_blspy():
    def holds(key, message, purpose, signature):
        tag = b"BLS_%b_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_" % purpose
        signed = blspy.G1Element.from_bytes(signature).pair(blspy.G2Element.generator())
        return blspy.G1Element.from_message(message, tag).pair(key) == signed

    alice, bob = (blspy.G2Element.from_bytes(peer.bls_key) for peer in (ALICE, BOB))
    both = Verifier().bls_combine([ALICE.bls_sign(b"m"), BOB.bls_sign(b"m")])
    assert holds(alice + bob, b"m", b"SIG", both)
    assert not holds(alice, b"m", b"SIG", both)
    assert holds(alice, ALICE.bls_key + ALICE.key, b"POP", ALICE.bls_proof)


@pytest.mark.parametrize("expected", [0, 100, 120])
def test_an_aggregate_holds_for_exactly_its_signers_whatever_was_verified_before(expected):
    verifier, rng = Verifier(), random.Random(0)
    verifier.expect(peer.bls_key for peer in PEERS[:expected])
    signatures = {peer.bls_key: peer.bls_sign(b"m") for peer in PEERS}
    for count in (1, 2, 64, 64, 80, 119, 110, 70, 100):
        *keys, absent = rng.sample(list(signatures), count + 1)
        aggregate = verifier.bls_combine([signatures[key] for key in keys])
        assert not verifier.bls_verify([*keys, OUTSIDE_G2], b"m", aggregate)
        assert verifier.bls_verify(keys, b"m", aggregate)
        assert not verifier.bls_verify(keys, b"n", aggregate)
        assert not verifier.bls_verify(keys[1:], b"m", aggregate)
        assert not verifier.bls_verify([*keys, absent], b"m", aggregate)


def test_one_signer_cannot_count_twice():
    signature = ALICE.bls_sign(b"m")
    for aggregate in (signature, Verifier().bls_combine([signature] * 2)):
        assert not Verifier().bls_verify([ALICE.bls_key] * 2, b"m", aggregate)


def test_a_signature_is_not_a_proof_of_possession():
    assert Verifier().verify_possession(ALICE.key, ALICE.bls_key, ALICE.bls_proof)
    assert not Verifier().verify_possession(
        ALICE.key, ALICE.bls_key, ALICE.bls_sign(ALICE.bls_key + ALICE.key)
    )
    assert not Verifier().verify_possession(ALICE.key, ALICE.bls_key, BOB.bls_proof)


def test_a_copied_proof_of_possession_holds_for_nobody_else():
    assert not Verifier().verify_possession(BOB.key, ALICE.bls_key, ALICE.bls_proof)


@pytest.mark.parametrize(("key", "signature"), [(INFINITY_G2, INFINITY_G1), (OUTSIDE_G2, OUTSIDE_G1)])
def test_degenerate_points_are_refused(key, signature):
    assert not Verifier().verify_possession(ALICE.key, key, signature)
    assert not Verifier().bls_verify([key], b"m", signature)
    assert not Verifier().bls_verify([ALICE.bls_key, key], b"m", ALICE.bls_sign(b"m"))
    assert Verifier().bls_combine([ALICE.bls_sign(b"m"), signature]) is None


def test_keys_that_cancel_sign_nothing():
    for signature in (INFINITY_G1, ALICE.bls_sign(b"m")):
        assert not Verifier().bls_verify([ALICE.bls_key, negated(ALICE.bls_key)], b"m", signature)
    assert not Verifier().bls_verify([], b"m", INFINITY_G1)


GARBAGE = st.one_of(st.binary(), *(st.binary(min_size=size, max_size=size) for size in (32, 48, 64, 96)))


@settings(max_examples=300)
@given(GARBAGE | st.sampled_from([ALICE.key, ALICE.bls_key]), GARBAGE)
def test_garbage_is_false_and_never_raises(key, signature):
    assert not Verifier().verify(key, b"m", signature)
    assert not Verifier().verify_possession(ALICE.key, key, signature)
    assert not Verifier().bls_verify([key], b"m", signature)
    assert Verifier().bls_combine([signature]) in (None, signature)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the library reduces any whole number that it is given"
)
def test_signing_gives_the_secret_to_no_arithmetic_that_varies_in_time(monkeypatch):
    scalars = []

    def hash_to_group(*message, real=keys.BlstP1Element.hash_to_group):
        point = real(*message)
        return SimpleNamespace(scalar_mul=lambda scalar: scalars.append(scalar) or point.scalar_mul(scalar))

    monkeypatch.setattr(keys, "BlstP1Element", SimpleNamespace(hash_to_group=hash_to_group))
    ALICE.bls_sign(b"a vote")
    assert ALICE.bls_secret not in scalars


def test_a_signature_is_paired_once_and_then_still_holds_only_for_its_signers_and_message(monkeypatch):
    verifier, signature, pairs, calls = Verifier(), ALICE.bls_sign(b"twice"), keys._pairs, []
    monkeypatch.setattr(keys, "_pairs", lambda *given: calls.append(given) or pairs(*given))
    assert all(verifier.bls_verify([ALICE.bls_key], b"twice", signature) for _ in range(3))
    assert len(calls) == 1
    assert not verifier.bls_verify([ALICE.bls_key, BOB.bls_key], b"twice", signature)
    assert not verifier.bls_verify([ALICE.bls_key], b"thrice", signature)


def test_many_words_hold_only_if_each_was_given():
    verifier, signers = Verifier(), [ALICE, BOB, ALICE]
    words = [Word((who.bls_key,), b"%d" % n, who.bls_sign(b"%d" % n)) for n, who in enumerate(signers)]
    assert not verifier.bls_verify_all([*words[:2], words[2]._replace(message=b"other")])
    assert not verifier.bls_verify_all([*words[:2], words[2]._replace(bls_keys=(BOB.bls_key,))])
    assert verifier.bls_verify_all(words)
    swapped = [
        words[0]._replace(signature=words[1].signature),
        words[1]._replace(signature=words[0].signature),
    ]
    assert verifier.bls_verify_all(swapped)
    assert not verifier.bls_verify(*swapped[0])


def test_true_words_that_cancel_hold_together_as_they_do_apart():
    """Otherwise a block's fate would depend on which of its words a voter has checked before."""
    signature = ALICE.bls_sign(b"cancel")
    opposite = bytes((-keys.BlstP1Element.uncompress(signature)).compress())
    words = [
        Word((ALICE.bls_key,), b"cancel", signature),
        Word((negated(ALICE.bls_key),), b"cancel", opposite),
    ]
    assert Verifier().bls_verify_all(words)
    assert all(Verifier().bls_verify(*word) for word in words)
