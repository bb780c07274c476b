"""Noise_XX_25519_AESGCM_SHA256, with the names of revision 34 of the Noise Protocol Framework.

-> e
<- e, ee, s, es
-> s, se
"""

import hashlib
import hmac
import itertools

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.errors import Invalid

KEY_BYTES = 32
TAG_BYTES = 16

_NONCE_BYTES = 12
_PROTOCOL_NAME = b"Noise_XX_25519_AESGCM_SHA256"
_PATTERN = (("e",), ("e", "ee", "s", "es"), ("s", "se"))
_FORGED = "a record failed authentication"


class CipherState:
    """One direction of a link. The nonce counts records, so none can be lost, repeated or moved."""

    def __init__(self, key: bytes) -> None:
        self._aead = AESGCM(key)
        self._nonces = map(int.to_bytes, itertools.count(), itertools.repeat(_NONCE_BYTES))

    def encrypt(self, associated: Buffer, plaintext: Buffer) -> bytes:
        return self._aead.encrypt(next(self._nonces), plaintext, associated)

    def decrypt(self, associated: Buffer, ciphertext: Buffer) -> bytes:
        try:
            return self._aead.decrypt(next(self._nonces), ciphertext, associated)
        except InvalidTag:
            raise Invalid(_FORGED) from None

    def decrypt_into(self, associated: Buffer, ciphertext: Buffer, plaintext: memoryview) -> None:
        try:
            self._aead.decrypt_into(next(self._nonces), ciphertext, associated, plaintext)
        except InvalidTag:
            raise Invalid(_FORGED) from None


class HandshakeState:
    """Call `write_message` and `read_message` in turn, three calls in all, then `split`."""

    def __init__(self, initiator: bool, prologue: bytes, static: X25519PrivateKey) -> None:
        self._initiator = initiator
        self._local = {"s": static, "e": X25519PrivateKey.generate()}
        self._remote: dict[str, bytes] = {}
        self._messages = iter(_PATTERN)
        self._cipher: CipherState | None = None
        self._hash = self._chaining_key = _PROTOCOL_NAME.ljust(32, b"\0")
        self._mix_hash(prologue)

    @property
    def ephemeral(self) -> bytes:
        return self._local["e"].public_key().public_bytes_raw()

    @property
    def remote_static(self) -> bytes:
        return self._remote["s"]

    def write_message(self, payload: bytes) -> bytes:
        message = b""
        for token in next(self._messages):
            if token == "e":
                message += self.ephemeral
                self._mix_hash(self.ephemeral)
            elif token == "s":
                message += self._encrypt_and_hash(self._local["s"].public_key().public_bytes_raw())
            else:
                self._mix_exchange(token)
        return message + self._encrypt_and_hash(payload)

    def read_message(self, message: bytes) -> bytes:
        for token in next(self._messages):
            if token == "e":
                self._remote["e"], message = message[:KEY_BYTES], message[KEY_BYTES:]
                self._mix_hash(self._remote["e"])
            elif token == "s":
                self._remote["s"] = self._decrypt_and_hash(message[: KEY_BYTES + TAG_BYTES])
                message = message[KEY_BYTES + TAG_BYTES :]
            else:
                self._mix_exchange(token)
        return self._decrypt_and_hash(message)

    def split(self) -> tuple[CipherState, CipherState]:
        """The ciphers for sending and for receiving."""
        first, second = map(CipherState, _hkdf(self._chaining_key, b""))
        return (first, second) if self._initiator else (second, first)

    def _mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def _mix_exchange(self, token: str) -> None:
        """A token's first letter names the initiator's key, and its second the responder's."""
        ours, theirs = (token[0], token[1]) if self._initiator else (token[1], token[0])
        try:
            secret = self._local[ours].exchange(X25519PublicKey.from_public_bytes(self._remote[theirs]))
        except ValueError:
            raise Invalid("the handshake holds an unusable key") from None
        self._chaining_key, key = _hkdf(self._chaining_key, secret)
        self._cipher = CipherState(key)

    def _encrypt_and_hash(self, plaintext: bytes) -> bytes:
        ciphertext = self._cipher.encrypt(self._hash, plaintext) if self._cipher else plaintext
        self._mix_hash(ciphertext)
        return ciphertext

    def _decrypt_and_hash(self, ciphertext: bytes) -> bytes:
        plaintext = self._cipher.decrypt(self._hash, ciphertext) if self._cipher else ciphertext
        self._mix_hash(ciphertext)
        return plaintext


def _hkdf(chaining_key: bytes, material: bytes) -> tuple[bytes, bytes]:
    secret = hmac.digest(chaining_key, material, "sha256")
    first = hmac.digest(secret, b"\x01", "sha256")
    return first, hmac.digest(secret, first + b"\x02", "sha256")
