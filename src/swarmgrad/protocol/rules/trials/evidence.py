"""The form of an accusation, the exhibits that it needs, and the arithmetic of tiles and slices."""

import struct
from collections.abc import Callable, Sequence
from functools import partial

from swarmgrad.crypto.hashing import Blob, Buffer, digest
from swarmgrad.errors import Invalid
from swarmgrad.numeric.codec import Clipped, Codec, Stage
from swarmgrad.protocol.rules.parts import carries
from swarmgrad.protocol.rules.parts.debts import RESEND_STEPS
from swarmgrad.protocol.rules.parts.grid import BUNDLE_GRADIENTS
from swarmgrad.protocol.rules.parts.radius import pack_lengths
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import bounds, gradients, roots
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Equivocation, Outcome, Signed, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    FINGERPRINT_BYTES,
    MAX_PATH_BYTES,
    Accusation,
    Attestation,
    Charge,
    Checked,
    Claim,
    Input,
    Recipe,
    Tile,
    read,
    read_as,
    tile_seed,
)

MOST_INPUT_GRADIENTS = 12
"""The inputs to one slice are never more than so many whole gradients, which bounds a trial's download."""
_LABEL = struct.Struct(f"<HH{MAX_PATH_BYTES}s")
"""Before the bytes of a shown input: its column, and the length and the bytes of its path."""


def outcome_of(clipped: Clipped) -> Outcome:
    residue = None if clipped.residue is None else digest(clipped.residue)
    return Outcome(digest(clipped.data), pack_lengths(clipped.lengths), clipped.norm, residue)


def check_equivocation(view: View, proof: Equivocation) -> PeerId:
    first, second = proof.first, proof.second
    require((first.signer, first.nonce) == (second.signer, second.nonce), "not from the same process")
    one, other = read(first), read(second)
    same_place = type(one) is type(other) and (one.height, one.slot) == (other.height, other.slot)
    require(same_place and one.slot is not None and one != other, "the statements do not conflict")
    view.check_signed(first)
    view.check_signed(second)
    return first.signer


def _recipe(accusation: Accusation) -> Recipe:
    recipe, claim = accusation.recipe, read_as(accusation.statement, Claim)
    if recipe is None or (recipe.digest, recipe.height) != (claim.result.recipe, claim.height):
        raise Invalid("not the recipe that the accused signed")
    require(len(recipe.weights) in (0, len(recipe.tiles)), "a recipe with the wrong number of weights")
    return recipe


def subject_of(accusation: Accusation) -> Input | Tile | Recipe:
    """The computation in dispute."""
    if accusation.charge is Charge.SLICE:
        return _recipe(accusation)
    if accusation.charge is Charge.GRADIENT:
        return gradients.disputed(accusation)[1]
    return read_as(accusation.statement, Tile)


def check_form(view: View, accusation: Accusation) -> tuple[PeerId, ...]:
    """The cheap checks, which bound what a trial can cost. Returns the accused."""
    subject, signed = subject_of(accusation), accusation.statement
    require(subject.column < subject.columns, "no such column")
    require(accusation.gross or accusation.charge is Charge.GRADIENT, "only a gradient can be uncomputable")
    require(accusation.recipe is None or accusation.charge is Charge.SLICE, "a needless recipe")
    if isinstance(subject, Input) and isinstance(read(signed), Checked):
        require(subject.root != gradients.NO_ROOT, "a checker that has confirmed nothing")
        require(gradients.disputed(accusation)[0].peer < len(view.state.membership.members), "no such author")
    if isinstance(subject, Tile):
        require(len(subject.inputs) <= 3 * subject.columns + 3, "an impossible tile")
        # Otherwise the tile would be wrong today and right after a join, which would frame its accuser.
        require(
            all(given.signer < len(view.state.membership.members) for given in subject.inputs),
            "a stranger's input",
        )
    if isinstance(subject, Recipe):
        members = len(subject.tiles) * (subject.columns if subject.weights else 1)
        require(members <= len(view.state.membership.members), "an impossible slice")
        require(subject.weights or members <= MOST_INPUT_GRADIENTS * subject.columns, "an impossible slice")
        needed = set(exhibits(view, accusation))
        require(len(needed) == len(dict(needed)), "one exhibit of two sizes")
    require(bounds.is_lean(view, read(signed)), "an oversized statement")
    view.check_signed(signed)
    if accusation.attestation is None:
        return (signed.signer,)
    attested = read_as(accusation.attestation, Attestation).tile
    require(
        accusation.charge is Charge.TILE and attested == signed.digest, "an attestation of something else"
    )
    view.check_signed(accusation.attestation)
    return signed.signer, accusation.attestation.signer


def has_exhibits(charge: Charge) -> bool:
    """A gradient needs none: the root that its peer has signed is right or wrong by itself."""
    return charge is not Charge.GRADIENT


def shown_input(view: View, accusation: Accusation) -> Input | None:
    """In float64 a root may prove nothing. An accuser may put the digest of a labelled input in its place."""
    if view.run.task.arithmetic != "float64" or not view.state.follows(2):
        return None
    given = None if accusation.gross or accusation.overruled else read(accusation.statement)
    return given if isinstance(given, Input) and len(accusation.root) == DIGEST_BYTES else None


def label(column: int, path: bytes) -> bytes:
    """Where few train, an author signs only its first input. The others open under the same root."""
    return _LABEL.pack(column, len(path), path)


def vouched_input(codec: Codec, author: PeerId, given: Input, exhibit: Blob) -> tuple[int, Buffer] | None:
    """The column and the bytes of a labelled input, if its author's word binds it to them."""
    (column, length, path), packed = _LABEL.unpack_from(exhibit.data), memoryview(exhibit.data)[_LABEL.size :]
    named = (column, digest(packed)) == (given.column, given.digest)
    opens = column < given.columns and roots.is_input(codec, author, given, column, path[:length], packed)
    return (column, packed) if named or opens else None


def exhibits(view: View, accusation: Accusation) -> list[tuple[bytes, int]]:
    """The digest and size of each blob that a juror needs."""
    if given := shown_input(view, accusation):
        return [(accusation.root, _LABEL.size + view.codec(given.columns).size("input"))]
    if not has_exhibits(accusation.charge):
        return []
    subject = subject_of(accusation)
    codec = view.codec(subject.columns)
    if isinstance(subject, Tile):
        return [(subject.bundle, bundle_size(codec, subject))]
    recipe = _recipe(accusation)
    carried = [(recipe.carry, codec.size("remainder"))] if recipe.carry else []
    return [(tile, codec.size(_parts_of(recipe))) for tile in recipe.tiles] + carried


def _parts_of(recipe: Recipe) -> Stage:
    return "tile" if recipe.weights else "input"


def bundle_size(codec: Codec, tile: Tile) -> int:
    return len(tile.inputs) * codec.size("input") + (codec.size("carry") if tile.carry else 0)


def largest_bundle(whole: Codec) -> int:
    """On any grid, from the codec of a single column. Padding less than doubles a column."""
    return 2 * BUNDLE_GRADIENTS * whole.size("input") + whole.size("carry")


def split(codec: Codec, bundle: Buffer, inputs: int) -> tuple[list[memoryview], memoryview | None]:
    """A bundle's inputs, and its carry if it has one."""
    whole, size = memoryview(bundle), codec.size("input")
    return [whole[index * size : (index + 1) * size] for index in range(inputs)], whole[
        inputs * size :
    ] or None


def check_input(view: View, signed: Signed, tile: Tile) -> Input:
    """That an input belongs in a tile."""
    given = read_as(signed, Input)
    placed = (given.height, given.column, given.columns) == (tile.height, tile.column, tile.columns)
    resent = 0 < tile.step - given.step <= RESEND_STEPS
    current = (given.step, given.state_hash) == (tile.step, tile.state_hash)
    require(placed and (current or resent), "a stray input")
    view.check_signed(signed)
    return given


def clip(
    codec: Codec, place: tuple[int, int, int], inputs: Sequence[Buffer], radius: float, carry: Buffer | None
) -> Clipped:
    """The tile at a `place`: a height, a row and a column."""
    keep = carries.are_kept(codec.columns)
    return codec.tile(place[2], inputs, radius, tile_seed(*place), carry, keep=keep)


def remake(view: View, tile: Tile, bundle: Blob) -> Clipped | None:
    """The tile, if all that its owner has signed follows from the bundle."""
    clipped = _clip_bundle(view, tile, bundle)
    return clipped if clipped and outcome_of(clipped) == tile.outcome else None


def _clip_bundle(view: View, tile: Tile, bundle: Blob) -> Clipped | None:
    """None unless the bundle holds what the tile lists."""
    codec = view.codec(tile.columns)
    parts, carry = split(codec, bundle.data, len(tile.inputs))
    if (digest(carry)[:FINGERPRINT_BYTES] if carry else None) != tile.carry:
        return None
    try:
        inputs = [check_input(view, signed, tile) for signed in tile.inputs]
    except Invalid:
        return None
    for signed, given, part in zip(tile.inputs, inputs, parts, strict=True):
        if given.digest != digest(part) or not roots.opens(codec, signed.signer, given, part):
            return None
    return clip(codec, (tile.height, tile.row, tile.column), parts, tile.radius, carry)


def _tile_is_right(view: View, tile: Tile, bundle: Blob) -> bool:
    return remake(view, tile, bundle) is not None


def recipe_for(view: View, tiles: Sequence[Tile], *, afresh: bool) -> Recipe:
    """How one column's tiles make a slice of the step being decided."""
    first, weights = tiles[0], tuple(len(tile.inputs) for tile in tiles)
    digests = tuple(tile.outcome.digest for tile in tiles)
    carry = None if afresh else view.state.training.carries.of_slice(first.column)
    return Recipe(
        first.height,
        first.column,
        first.columns,
        first.radius,
        digests,
        weights,
        view.divisor(sum(weights)),
        carry,
    )


def recipe_of_inputs(view: View, column: int, digests: tuple[bytes, ...], *, afresh: bool) -> Recipe:
    """The same where few train."""
    carry = None if afresh else view.state.training.carries.of_slice(column)
    place = view.opened, column, view.grid.columns
    return Recipe(*place, view.reaches[column], digests, (), view.divisor(len(digests)), carry)


def combine_tiles(view: View, recipe: Recipe, blobs: Sequence[Blob]) -> Clipped:
    """`blobs` are the recipe's parts."""
    parts = [blob.data for blob in blobs]
    carry, keep = parts.pop() if recipe.carry else None, carries.are_kept(recipe.columns)
    return view.codec(recipe.columns).slice(
        recipe.column,
        parts,
        recipe.weights or (1,) * len(parts),
        recipe.radius,
        recipe.digest,
        carry,
        keep=keep,
        divisor=recipe.divisor,
        parts=_parts_of(recipe),
    )


def is_right(view: View, accusation: Accusation, blobs: Sequence[Blob]) -> bool:
    """Whether a tile or a slice is what its exhibits give, bit for bit."""
    subject = subject_of(accusation)
    if isinstance(subject, Tile):
        return _tile_is_right(view, subject, blobs[0])
    claimed = read_as(accusation.statement, Claim).result.outcome
    return outcome_of(combine_tiles(view, _recipe(accusation), blobs)) == claimed


def is_surely_wrong(view: View, accusation: Accusation, blobs: Sequence[Blob]) -> bool:
    """Two computations give the same bytes, and not the signed ones. Two faults would each give others."""
    subject = subject_of(accusation)
    compute: Callable[[], Clipped | None]
    if isinstance(subject, Tile):
        signed, compute = subject.outcome, partial(_clip_bundle, view, subject, blobs[0])
    else:
        signed = read_as(accusation.statement, Claim).result.outcome
        compute = partial(combine_tiles, view, _recipe(accusation), blobs)
    first, second = (outcome_of(made) if (made := compute()) else None for _ in range(2))
    return first == second != signed
