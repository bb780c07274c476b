import itertools

import pytest

from swarmgrad.crypto import threshold
from swarmgrad.crypto.hashing import derive
from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier

KEEPERS, NEEDED, MESSAGE = 6, 3, b"a committed block"


class Ceremony:
    def __init__(self, identity, verifier):
        self.verifier, self.curve = verifier, verifier.curve
        self.keepers = [identity(derive("keeper", place)) for place in range(KEEPERS)]
        self.dealings = [self.deal(dealer) for dealer in range(2)]
        self.key = threshold.SharedKey(verifier, self.dealings)

    def deal(self, dealer):
        keys = [keeper.bls_key for keeper in self.keepers]
        return threshold.deal(self.curve, self.keepers[dealer], bytes([dealer]), keys, NEEDED)

    def opening(self, dealt, place):
        return threshold.opening_of(self.curve, self.keepers[place], dealt)

    def share(self, dealt, place):
        return threshold.unseal(self.curve, dealt, place, self.opening(dealt, place))

    def parts(self, places, message=MESSAGE):
        shares = {place: sum(self.share(dealt, place) for dealt in self.dealings) for place in places}
        return {place: threshold.sign(self.curve, share, message) for place, share in shares.items()}


@pytest.fixture(params=[(Identity, Verifier()), (FakeIdentity, FakeVerifier())], ids=["real", "fake"])
def ceremony(request):
    return Ceremony(*request.param)


def test_any_half_of_the_keepers_make_the_same_signature_and_fewer_make_none(ceremony):
    parts = ceremony.parts(range(KEEPERS)).items()
    (coin,) = {ceremony.key.combine(MESSAGE, dict(some)) for some in itertools.combinations(parts, NEEDED)}
    assert ceremony.key.verify(MESSAGE, coin) and not ceremony.key.verify(b"another block", coin)
    for some in itertools.combinations(parts, NEEDED - 1):
        assert ceremony.key.combine(MESSAGE, dict(some)) is None


def test_a_false_part_spoils_the_signature_and_is_found(ceremony):
    for false in ceremony.parts([1], b"another block")[1], bytes(48):
        parts = ceremony.parts([0, 5]) | {1: false}
        assert ceremony.key.combine(MESSAGE, parts) is None
        assert [p for p, part in parts.items() if not ceremony.key.verify_part(p, MESSAGE, part)] == [1]


def test_a_dealer_that_restarts_deals_the_same_and_its_proof_names_it(ceremony):
    dealt = ceremony.deal(1)
    assert dealt == ceremony.dealings[1]
    assert ceremony.verifier.bls_verify(dealt.commitments[:1], bytes([1]), dealt.proof)
    assert not ceremony.verifier.bls_verify(dealt.commitments[:1], bytes([0]), dealt.proof)


def test_a_keeper_can_show_only_its_own_opening(ceremony):
    dealt, key = ceremony.dealings[0], ceremony.keepers[2].bls_key
    assert threshold.is_opening(ceremony.curve, dealt, bytes([0]), key, ceremony.opening(dealt, 2))
    for false in ceremony.opening(dealt, 3), ceremony.opening(ceremony.dealings[1], 2), bytes(96):
        assert threshold.unseal(ceremony.curve, dealt, 2, false) is None
        assert not threshold.is_opening(ceremony.curve, dealt, bytes([0]), key, false)


def test_a_wrong_share_or_commitment_is_noticed(ceremony):
    dealt = ceremony.dealings[0]
    spoilt = dealt._replace(shares=(bytes(32), *dealt.shares[1:]))
    assert [place for place in range(KEEPERS) if ceremony.share(spoilt, place) is None] == [0]
    malformed = dealt._replace(commitments=(*dealt.commitments[:-1], bytes(96)))
    assert ceremony.share(malformed, 1) is None


def test_two_dealers_of_one_secret_do_not_spoil_the_signature(ceremony):
    ceremony.dealings.append(ceremony.dealings[0])
    assert ceremony.key.combine(MESSAGE, ceremony.parts(range(NEEDED)))
