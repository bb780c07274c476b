"""The first bytes of a link: a Noise handshake that proves a peer's identity. No I/O.

    caller     54 bytes   preamble, then Noise `e` with the knock as payload
    listener  202 bytes   preamble, then `e, ee, s, es` with a proof
    caller    164 bytes   `s, se` with a proof
    listener   one record with ACCEPT and SEEN, or with CLOSE

A caller whose knock is wrong is sent nothing, and one of another version only the preamble. Every version
keeps the first 54 bytes.
"""

import hmac
import itertools
import struct
from collections.abc import Callable
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from swarmgrad.crypto.hashing import derive
from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.errors import Invalid
from swarmgrad.node.net.failures import Cause, LinkError
from swarmgrad.node.net.noise import KEY_BYTES, TAG_BYTES, HandshakeState

VERSION = 2

_MAGIC = b"SWGR"
_PREAMBLE = struct.Struct(">4sH")
_KNOCK_BYTES = 16
_PROOF = struct.Struct(">32s64sI")
"""The Ed25519 key, its signature on the Noise static key, and a serial number."""
_PROVING_BYTES = KEY_BYTES + TAG_BYTES + _PROOF.size + TAG_BYTES


class Credentials:
    """What all the links of one process have in common."""

    def __init__(self, identity: Identity, run_id: bytes) -> None:
        self.key = identity.key
        self.run_id = run_id
        self.version = VERSION
        self.static = X25519PrivateKey.generate()
        """New in every process, which is how other peers tell a restart from a second dial."""
        self.signature = identity.sign(_claim(run_id, self.static.public_key().public_bytes_raw()))
        self.serials = itertools.count(1)
        """Orders this process's commitments to links, so that the other end can spot an outdated one."""


class Remote(NamedTuple):
    key: bytes
    static: bytes
    serial: int


class Greeting:
    """Send `output` whenever it is set, and `read` exactly `needs` bytes until that is zero."""

    def __init__(self, credentials: Credentials, dialled_key: bytes | None) -> None:
        self._credentials = credentials
        self._dialled_key = dialled_key
        self._preamble = _PREAMBLE.pack(_MAGIC, credentials.version)
        self.remote = Remote(b"", b"", 0)
        self.knocked = False
        """The caller has shown that it knows the run."""
        self.output = b""
        self.read: Callable[[bytes], None]
        if dialled_key is None:
            self.needs, self.read = _PREAMBLE.size + KEY_BYTES + _KNOCK_BYTES, self._read_opening
        else:
            self.noise = self._begin(initiator=True)
            knock = self._knock(self._preamble + self.noise.ephemeral)
            self.output = self._preamble + self.noise.write_message(knock)
            self.needs, self.read = _PREAMBLE.size, self._read_preamble

    def _read_opening(self, data: bytes) -> None:
        # The prologue alone would not do: it authenticates the answer but does not hide it.
        if not hmac.compare_digest(data[-_KNOCK_BYTES:], self._knock(data[:-_KNOCK_BYTES])):
            raise Invalid("the caller does not know this run")
        self.knocked = True
        self.output = self._preamble
        self._check_preamble(data[: _PREAMBLE.size])
        self.noise = self._begin(initiator=False)
        self.noise.read_message(data[_PREAMBLE.size :])
        self.output += self.noise.write_message(self._proof(serial=0))
        self.needs, self.read = _PROVING_BYTES, self._read_proof

    def _read_preamble(self, data: bytes) -> None:
        self._check_preamble(data)
        self.needs, self.read = KEY_BYTES + _PROVING_BYTES, self._read_answer

    def _read_answer(self, data: bytes) -> None:
        self._read_proof(data)
        if self.remote.key != self._dialled_key:
            raise Invalid("a different peer of this run answered")
        self.output = self.noise.write_message(self._proof(next(self._credentials.serials)))

    def _read_proof(self, data: bytes) -> None:
        key, signature, serial = _PROOF.unpack(self.noise.read_message(data))
        static = self.noise.remote_static
        if not Verifier().verify(key, _claim(self._credentials.run_id, static), signature):
            raise Invalid("the peer could not prove its identity")
        self.remote = Remote(key, static, serial)
        self.needs = 0

    def _check_preamble(self, data: bytes) -> None:
        magic, theirs = _PREAMBLE.unpack(data)
        ours = self._credentials.version
        if magic != _MAGIC:
            raise Invalid("something other than swarmgrad answered")
        if theirs != ours:
            versions = f"the peer speaks {theirs} and we speak {ours}, so upgrade the older"
            raise LinkError(Cause.WRONG_VERSION, versions)

    def _begin(self, initiator: bool) -> HandshakeState:
        return HandshakeState(initiator, self._preamble + self._credentials.run_id, self._credentials.static)

    def _knock(self, opening: bytes) -> bytes:
        return derive("link knock", self._credentials.run_id, opening)[:_KNOCK_BYTES]

    def _proof(self, serial: int) -> bytes:
        return _PROOF.pack(self._credentials.key, self._credentials.signature, serial)


def _claim(run_id: bytes, static: bytes) -> bytes:
    return derive("link key", run_id, static)
