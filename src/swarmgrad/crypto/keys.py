"""A peer's keys: Ed25519 for its messages, and BLS12-381 for votes, which aggregate.

BLS follows the IETF proof-of-possession scheme with signatures in G1 (48 bytes) and keys in G2
(96 bytes): a peer adds up keys that it has already parsed, but must parse each new signature.
The one departure is that a proof of possession also signs the Ed25519 key.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import cached_property, lru_cache, reduce
from operator import mul
from typing import NamedTuple

from blake3 import blake3
from msgspec import msgpack
from nacl.bindings import crypto_sign, crypto_sign_open, crypto_sign_seed_keypair
from nacl.exceptions import CryptoError
from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

from swarmgrad.crypto.hashing import derive, digest

SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

_GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
_GENERATOR = BlstP2Element.uncompress(
    bytes.fromhex(
        "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
    )
)
_KEY_BYTES, _SIGNATURE_BYTES = 32, 64
_INFINITY_FLAG = 0x40
_CACHED_KEYS = 16384
_CACHED_SIGNATURES = 2048
_LARGE_GROUP = 64
"""From this many signers on, correcting a known sum of keys beats adding them all again."""
_Group = tuple[frozenset[bytes], BlstP2Element]


class Word(NamedTuple):
    """The claim that all these keys, whose possession was proved, have signed a message."""

    bls_keys: tuple[bytes, ...]
    message: bytes
    signature: bytes


class Identity:
    """Both key pairs of one peer, derived from a secret seed of 32 bytes."""

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.key, self._secret = crypto_sign_seed_keypair(seed)

    @cached_property
    def bls_key(self) -> bytes:
        return bytes(_GENERATOR.scalar_mul(self.bls_secret).compress())

    @cached_property
    def bls_proof(self) -> bytes:
        return self._bls_sign(self.bls_key + self.key, POSSESSION_TAG)

    def sign(self, message: bytes) -> bytes:
        return crypto_sign(message, self._secret)[:_SIGNATURE_BYTES]

    def bls_sign(self, message: bytes) -> bytes:
        return self._bls_sign(message, SIGNATURE_TAG)

    @cached_property
    def bls_secret(self) -> int:
        # Twice the bits of the group's order, so that the reduction has no usable bias.
        wide = blake3(derive("bls secret", self.seed)).digest(64)
        return 1 + int.from_bytes(wide) % (_GROUP_ORDER - 1)

    def _bls_sign(self, message: bytes, tag: bytes) -> bytes:
        return bytes(BlstP1Element.hash_to_group(message, tag).scalar_mul(self.bls_secret).compress())


@lru_cache(maxsize=2048)
def _opens(signed: bytes, key: bytes) -> bool:
    """A statement comes through several relays, and a waiting entry is checked again and again."""
    try:
        crypto_sign_open(signed, key)
    except CryptoError:
        return False
    return True


class Verifier:
    """Checks signatures. Any bytes at all may be passed: garbage is false, never an exception."""

    _last_group: _Group = (frozenset(), BlstP2Element())
    _everybody = _last_group

    def expect(self, bls_keys: Iterable[bytes]) -> None:
        """Add up the keys of all who may sign, so that a quorum's sum costs only as much as its absentees."""
        with suppress(ValueError):
            everybody = frozenset(bls_keys)
            self._everybody = everybody, self._sum_of(everybody)

    def verify(self, key: bytes, message: bytes, signature: bytes) -> bool:
        if len(key) != _KEY_BYTES or len(signature) != _SIGNATURE_BYTES:
            return False
        return _opens(signature + message, key)

    def verify_possession(self, key: bytes, bls_key: bytes, proof: bytes) -> bool:
        """The proof names its holder's Ed25519 `key` too, so that nobody can copy it and apply first."""
        try:
            return _pairs([(bls_key + key, _parse_key(bls_key))], POSSESSION_TAG, _parse_signature(proof))
        except ValueError:
            return False

    def bls_verify(self, bls_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        return self.bls_verify_all([Word(tuple(bls_keys), message, signature)])

    def bls_verify_all(self, words: Iterable[Word]) -> bool:
        """Whether all were given. Many cost 40% of what they would one by one.

        Only the sum of the signatures is checked, so a single one may still be unfit to pass on.
        A key listed twice is refused: anyone can double a signature.
        """
        news = [(name, word) for word in words if (name := _name_of(word)) not in _proven]
        if any(not 0 < len(word.bls_keys) == len(set(word.bls_keys)) for _, word in news):
            return False
        if not news or (name := b"".join(name for name, _ in news)) in _proven:
            return True
        try:
            signature = sum((_parse_signature(word.signature) for _, word in news), BlstP1Element())
            signed = [(word.message, self._sum_of(frozenset(word.bls_keys))) for _, word in news]
            if not _pairs(signed, SIGNATURE_TAG, signature):
                return False
        except ValueError:
            return False
        if len(_proven) >= _CACHED_SIGNATURES:
            _proven.clear()
        _proven.add(name)
        return True

    def bls_combine(self, signatures: Sequence[bytes]) -> bytes | None:
        """The aggregate of `signatures`, or None if there are none or one is malformed."""
        if not signatures:
            return None
        try:
            return bytes(sum(map(_parse_signature, signatures), BlstP1Element()).compress())
        except ValueError:
            return None

    def _sum_of(self, signers: frozenset[bytes]) -> BlstP2Element:
        if len(signers) < _LARGE_GROUP:
            return _add_keys(signers)
        known, total = min(self._everybody, self._last_group, key=lambda group: len(group[0] ^ signers))
        joined, left = signers - known, known - signers
        if len(joined) + len(left) < len(signers):
            total = total + _add_keys(joined) + -_add_keys(left)
        else:
            total = _add_keys(signers)
        self._last_group = signers, total
        return total


class TrustingVerifier(Verifier):
    """Accepts anything. Only for reports on a peer's own ledger, which it checked before storing it."""

    def verify(self, key: bytes, message: bytes, signature: bytes) -> bool:
        return True

    def verify_possession(self, key: bytes, bls_key: bytes, proof: bytes) -> bool:
        return True

    def bls_verify_all(self, words: Iterable[Word]) -> bool:
        return True


def _add_keys(bls_keys: frozenset[bytes]) -> BlstP2Element:
    return sum(map(_parse_key, bls_keys), BlstP2Element())


def _check_encoding(point: bytes, size: int) -> None:
    """Refuse the point at infinity, which as key and signature would verify every message."""
    if len(point) != size or point[0] & _INFINITY_FLAG:
        raise ValueError("not a finite compressed point")


@lru_cache(_CACHED_KEYS)
def _parse_key(bls_key: bytes) -> BlstP2Element:
    _check_encoding(bls_key, 96)
    return BlstP2Element.uncompress(bls_key)


@lru_cache(_CACHED_SIGNATURES)
def _parse_signature(signature: bytes) -> BlstP1Element:
    """Cached because the search for one bad vote combines the same signatures many times."""
    _check_encoding(signature, 48)
    return BlstP1Element.uncompress(signature)


_proven: set[bytes] = set()
"""The names of words, or of lists of them. One is checked when it arrives, and again in its block."""


def _name_of(word: Word) -> bytes:
    return digest(msgpack.encode((sorted(word.bls_keys), word.message, word.signature)))


def _pairs(signed: Iterable[tuple[bytes, BlstP2Element]], tag: bytes, signature: BlstP1Element) -> bool:
    """Whether the signature is the sum of each key's signature on its message."""
    loops = [miller_loop(BlstP1Element.hash_to_group(message, tag), key) for message, key in signed]
    return bool(final_verify(reduce(mul, loops), miller_loop(signature, _GENERATOR)))
