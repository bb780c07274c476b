"""Entries that need a quorum's signatures. Training says which it endorses, and a leader adds them up."""

from msgspec.structs import replace

from swarmgrad.protocol.types.entries import Publication, Step, Sum, TimeUp
from swarmgrad.protocol.types.signing import Domain

Petition = Step | TimeUp | Publication
UNSIGNED = Sum(b"\1", bytes(48))
"""It takes the place of the quorum's signatures until a leader has them."""


def message_of(domain: Domain, petition: Petition) -> bytes:
    """What each voter signs."""
    match petition:
        case Step():
            roots = (each.root for each in petition.slices)
            return domain.stored(petition.try_number, roots, petition.before)
        case TimeUp():
            return domain.time_up(petition.phase, petition.number)
        case Publication():
            return domain.publication(petition.model)


def completed(petition: Petition, signed: Sum) -> Petition:
    return (
        replace(petition, stored=signed) if isinstance(petition, Step) else replace(petition, signed=signed)
    )
