"""Ledger rules by which a step holds only confirmed gradients, and the refuted sit out.

The ledger has the roots, and holds every input to them. The checks behind each root are read by the voters
of one committee (`step/proofs`).
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Roots, Signed, SliceResult, Work, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Input, read_as


def pack(roots: Mapping[PeerId, bytes]) -> Roots:
    return Roots(bitmap.pack(roots), b"".join(roots[author] for author in sorted(roots)))


def unpack(packed: Roots) -> dict[PeerId, bytes]:
    authors, roots = bitmap.unpack(packed.authors), packed.roots
    require(len(roots) == DIGEST_BYTES * len(authors) and packed.authors[-1:] != b"\0", "malformed roots")
    return {peer: roots[at * DIGEST_BYTES : (at + 1) * DIGEST_BYTES] for at, peer in enumerate(authors)}


def abridged(view: View, work: Work) -> Work:
    """Without the roots that the ledger has already."""
    roots, pledged = of_step(view, work), view.pledged_roots
    new = {author: root for author, root in roots.items() if root != pledged.get(author)}
    return replace(work, roots=pack(new), as_pledged=bitmap.pack(roots.keys() - new.keys()))


def of_step(view: View, work: Work) -> dict[PeerId, bytes]:
    """The confirmed roots. `view` is the one before its block."""
    pledged = view.pledged_roots
    roots = {author: pledged[author] for author in bitmap.among(work.as_pledged, pledged)}
    return dict(sorted((roots | unpack(work.roots)).items()))


def summary(inputs: Iterable[Signed]) -> bytes:
    """A `SliceResult.inputs`."""
    ordered = sorted(inputs, key=lambda signed: signed.signer)
    return digest(b"".join(read_as(signed, Input).root for signed in ordered))


def held_in(view: View, column: int, result: SliceResult, roots: Mapping[PeerId, bytes]) -> list[PeerId]:
    """The authors of a slice's new gradients, which must have these roots. A debt's is in the ledger."""
    senders = bitmap.unpack(result.contributors)
    debts = {peer: debt.root for peer in view.dues.unusual if (debt := view.dues.debt(peer, column))}
    held = [debts.get(peer) or roots.get(peer, b"") for peer in senders]
    require(all(held) and digest(b"".join(held)) == result.inputs, "an unconfirmed gradient")
    return [peer for peer in senders if peer not in debts]


def check(view: View, work: Work) -> dict[PeerId, bytes]:
    """A step's roots. They may include those of gradients that it did not use, which can fall due later."""
    roots = of_step(view, work)
    require(list(roots) == work.confirmed and work.as_pledged[-1:] != b"\0", "a root that nobody has pledged")
    require(roots.keys() <= view.authors, "a gradient of a peer that does not train")
    for column, result in enumerate(work.slices):
        held_in(view, column, result, roots)
    return roots
