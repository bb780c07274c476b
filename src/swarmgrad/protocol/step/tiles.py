"""An owner's duty: clip a row's inputs into a tile, have it attested, and hand it to the committee."""

from functools import partial
from math import ceil

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.detector import Duty
from swarmgrad.protocol.jobs import Archive, Clipping, ClipTile
from swarmgrad.protocol.rules.parts import speeds
from swarmgrad.protocol.rules.training import roots
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.step.coin import Coin
from swarmgrad.protocol.step.deposits import Deposits
from swarmgrad.protocol.step.gather import JITTER_SECONDS, Gather
from swarmgrad.protocol.types.blocks import Roots, Signed
from swarmgrad.protocol.types.messages import Abstain, Attested, Inspect, Part
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES, Attestation, Input, Strays, Tile

INPUT_LIMIT = 0.25
"""In steps. It covers the detour through a relay, where round trips are all of a step."""
ATTESTER_PATIENCE, SUSPECT_PATIENCE = 3, 1.5
"""In usual waits for an attestation. To ask a second attester costs a whole bundle."""
LONG_LINE = 6
"""Among so many attesters, most answer. Their times then say more than those of earlier steps."""
STREAMING_SHARE = 1 / 16
"""Where a gradient's upload takes less of a step, a bundle is not worth a message for each part."""
SMALL_TILE_BYTES = 16 << 10
"""A smaller tile waits for its attestation, so that both go out in one packet."""


def _slack(stage: Stage, usual: float) -> float:
    """Where the checks outlast the exchange, a tile can wait for part of the difference at no cost."""
    pace, gradient = stage.ctx.pace, min(stage.ctx.gradient_seconds, usual)
    checks = stage.view.lines.confirming.lead * gradient
    return min(max(checks - 2 * (pace.typical("attest", 0) + pace.typical("upload", 0)), 0), gradient) / 2


class TileOwner:
    def __init__(self, stage: Stage, row: int, column: int, deposits: Deposits, coin: Coin) -> None:
        self._stage, self._row, self._column = stage, row, column
        ctx, self._deposits = stage.ctx, deposits
        self._promised: set[PeerId] = set()
        self._senders = stage.view.dues.senders(row, column) - stage.view.benched
        # A guest's link is made for the occasion, and may not come up at all.
        awaited = self._senders & {*stage.grid.row_members[row], *ctx.links, ctx.me}
        self._inputs: dict[PeerId, tuple[Signed, Blob]] = {}
        self.used: dict[PeerId, tuple[Signed, Blob]] = {}
        """Those in my tile, as views into its bundle."""
        self._timings: dict[PeerId, speeds.Timing] = {}
        """Of each input, unless it had no way to go or set out early."""
        earliest = ctx.pace.typical(f"inputs to {column}", 0)
        earliest += _slack(stage, earliest)
        # A slice needs over a third of the inputs. A redraw may have been for lack of them.
        fewest = len(awaited) // (2 if stage.view.state.membership.redraws else 3) + 1
        if stage.view.inputs_are_scarce:
            likely = len(awaited & stage.view.likely_contributors)
            fewest = max(fewest, ceil(stage.view.share_of_inputs * likely))
        clip, self._clipped = partial(coin.give_way, self._clip), False
        self.gather = Gather(
            stage, map(self._duty, awaited), INPUT_LIMIT, clip, earliest=earliest, fewest=fewest
        )
        self._attesters = Attesters(stage.view, row, column)
        self._asked: dict[PeerId, float] = {}
        self._fresh: list[Signed] = []
        """The inputs of my tile that are not debts."""
        self._tile: Signed | None = None
        self._bundle: Blob | None = None
        self._unsent: Blob | None = None
        self._waiting = stage.scope.child()
        self._attestations: dict[PeerId, Signed] = {}
        carries = stage.view.state.training.carries
        due = carries.of_tile(ctx.me, row, column)
        self._carry = ctx.blobs.held(due) if due else None
        self._barred = not (self._carry or carries.admits(ctx.me, row, column, None))
        """I have lost a second residue too soon, so the column would refuse my tile."""
        slow_links = ctx.pace.typical("upload", 0) > STREAMING_SHARE * ctx.step_seconds
        self._following = self._more_attesters() if slow_links and not self._barred else []
        """The attesters that get each part of the bundle as I do."""
        if self._carry:
            self._pass_on(self._carry)
        elif self._barred:
            self._abstain()

    def close(self) -> None:
        """A height's parts refer to each other, so these would wait long for the garbage collector."""
        self._carry = self._bundle = self._unsent = None
        self._inputs.clear()
        self.used.clear()

    def _duty(self, sender: PeerId) -> Duty:
        return Duty(sender, ("input", self._column))

    def on_input(self, signed: Signed, given: Input, blob: Blob | None) -> None:
        """An input comes without its bytes if those have been deposited, or are on their way."""
        stage, sender = self._stage, signed.signer
        if sender not in self._senders or not stage.owed.include([signed], self._column):
            return
        stage.signatures.verify(signed, given)
        if blob:
            self._take(signed, given, blob)
        elif sender not in self._promised:
            self._promised.add(sender)
            self._deposits.withdraw(sender, given.digest, stage.scope, partial(self._take, signed, given))

    def _take(self, signed: Signed, given: Input, blob: Blob) -> None:
        stage, ctx = self._stage, self._stage.ctx
        if (blob.digest, blob.size) != (given.digest, stage.codec.size("input")):
            return
        if not roots.opens(stage.codec, signed.signer, given, blob.data):
            return
        if self._clipped:
            self._deposits.keep(signed.signer, blob)
        elif signed.signer not in self._inputs:
            self._inputs[signed.signer] = signed, blob
            self._pass_on(blob)
        head_start = given.step < stage.step
        if not head_start and signed.signer != ctx.me:
            upload = blob.seconds * stage.grid.columns
            ctx.pace.record("upload", upload)
            timing = speeds.timing(stage.elapsed / ctx.step_seconds, upload / ctx.step_seconds)
            self._timings.setdefault(signed.signer, timing)
        self.gather.arrive(self._duty(signed.signer), head_start=head_start)

    def excuse(self, sender: PeerId) -> None:
        """No input will come from this peer."""
        hopeful = not self.gather.hopeless
        self.gather.excuse(self._duty(sender))
        if hopeful and self.gather.hopeless:
            self._abstain()

    def _abstain(self) -> None:
        stage = self._stage
        stage.outbox.post(
            stage.grid.column_members[self._column], Abstain(stage.height, (self._row, self._column))
        )

    def _clip(self) -> None:
        stage, ctx, carry = self._stage, self._stage.ctx, self._carry
        stage.mark("inputs")
        self._clipped = True
        if self._barred:
            return
        inputs = [self._inputs.pop(peer) for peer in sorted(self._inputs)]
        statements = tuple(signed for signed, _ in inputs)
        self._fresh = [
            signed for signed in statements if not stage.view.dues.debt(signed.signer, self._column)
        ]
        self.show_unpledged()
        middle = speeds.middle(self._timings.values() or [speeds.timing(stage.elapsed / ctx.step_seconds, 0)])
        timings = speeds.pack(self._timings.get(signed.signer, middle) for signed in statements)

        def publish(result: Clipping) -> None:
            bundle, *parts = result.parts
            self.used = {s.signer: (s, part) for s, part in zip(statements, parts, strict=True)}
            ctx.blobs.hold(bundle, stage.view.height)
            if result.residue and result.outcome.residue:
                # It stays for as long as the ledger names it, which is by its fingerprint alone.
                ctx.blobs.hold(Blob(result.outcome.residue[:FINGERPRINT_BYTES], result.residue), stage.height)
            radius = stage.view.reaches[self._column]
            tile = Tile(
                stage.height, stage.step, self._row, self._column, stage.grid.columns, radius,
                stage.model.state_hash, statements, bundle.digest, result.outcome,
                carry.digest if carry else None, timings,
            )  # fmt: skip
            signed = ctx.sign(tile)
            if ctx.options.archive:
                stage.scope.run(Archive(stage.step, signed, bundle), lambda _: self._send(signed, result))
            else:
                self._send(signed, result)

        blobs = [blob for _, blob in inputs]
        stage.scope.run(ClipTile(stage.view, self._row, self._column, blobs, carry, ctx.marked), publish)

    def show_unpledged(self) -> None:
        """The leader would find them only in the slices, and the step would then wait for their checks."""
        stage, view = self._stage, self._stage.view
        if (
            view.pledged
            and view.pledging
            and (strays := [s for s in self._fresh if s.signer not in view.pledged])
        ):
            stage.router.to(
                stage.leader, stage.ctx.sign(Strays(stage.height, self._column, tuple(strays), Roots()))
            )

    def _send(self, tile: Signed, result: Clipping) -> None:
        stage, self._tile, self._bundle = self._stage, tile, result.parts[0]
        self._ask_attesters()
        if result.blob.size > SMALL_TILE_BYTES:
            # Its attester clips it anyway, and what that saves pays for the carry in the bundle.
            members = [peer for peer in stage.grid.column_members[self._column] if peer not in self._asked]
            # The quickest serve most copies of the slice, so they need the tile first.
            members.sort(key=stage.view.state.training.speeds.of, reverse=True)
            stage.outbox.post(members, tile, result.blob)
        else:
            self._unsent = result.blob

    def _more_attesters(self) -> list[PeerId]:
        """As many as would do, if none of those who are late ever answers."""
        hoped, chosen = set(self._attestations), list[PeerId]()
        for peer in sorted(self._attesters.line, key=self._unreliability):
            if peer not in self._asked and not self._attesters.suffice(hoped):
                hoped.add(peer)
                chosen.append(peer)
        return chosen

    def _pass_on(self, part: Blob) -> None:
        stage = self._stage
        stage.outbox.post(self._following, Part(stage.height, self._row, self._column), part, relay=True)

    def _ask_attesters(self) -> None:
        stage, ctx, tile, bundle = self._stage, self._stage.ctx, self._tile, self._bundle
        # Once a block is prepared, no plan will take the tile that another bundle would be for.
        if not tile or self._attesters.suffice(self._attestations) or "prepared" in stage.marks:
            return
        for late in self._asked.keys() - self._attestations.keys():
            ctx.detector.blame(Duty(late, "attestation"), ctx.exchanges)
        following, self._following = self._following, []
        if not (hoped := following or self._more_attesters()):
            return
        self._asked |= dict.fromkeys(hoped, ctx.now)
        stage.outbox.post(hoped, Inspect(stage.height, tile), None if following else bundle, relay=True)
        factor = SUSPECT_PATIENCE if any(map(ctx.suspects, hoped)) else ATTESTER_PATIENCE
        usual = ctx.pace.typical("attest", stage.exchanging)
        self._wait(max(factor * usual, ctx.step_seconds / 2 * (len(hoped) >= LONG_LINE)))

    def _wait(self, seconds: float) -> None:
        """Before I ask more attesters. It replaces any earlier wait."""
        self._waiting.close()
        self._waiting, upload = self._stage.scope.child(), self._stage.ctx.pace.typical("upload", 0)
        least = lambda: self._stage.ctx.untimed_seconds / 2  # noqa: E731
        self._waiting.allow(JITTER_SECONDS + seconds + upload, least, self._ask_attesters)

    def _unreliability(self, peer: PeerId) -> tuple[int, ...]:
        """Each one that is passed over makes a long line need more, so there a late input is no reason."""
        ctx = self._stage.ctx
        if self._attesters.fewest >= LONG_LINE:
            # One that owns no tile has nothing to tell me unless I ask it.
            absent = peer not in ctx.links or (peer in ctx.view.quiet and not ctx.is_lively(peer))
            return peer in ctx.down, ctx.detector.count(Duty(peer, "attestation"), 0), absent
        return peer in ctx.down, ctx.suspects(peer), not ctx.is_lively(peer), ctx.detector.failures(peer)

    def on_attestation(self, signed: Signed, attestation: Attestation) -> None:
        """The owner passes it on, since an attester behind NAT has no link to much of the committee."""
        stage, ctx = self._stage, self._stage.ctx
        if self._tile and attestation.tile == self._tile.digest and signed.signer in self._asked:
            stage.signatures.verify(signed, attestation)
            asked = self._asked[signed.signer]
            if (is_long := self._attesters.fewest >= LONG_LINE) and "tiles" not in stage.marks:
                ctx.detector.clear(Duty(signed.signer, "attestation"), ctx.exchanges)
            if signed.signer in self._attestations or self._attesters.suffice(self._attestations):
                return
            self._attestations[signed.signer] = signed
            # Most lines may hold an attacker, who would set the pace if only the last word were timed.
            ctx.pace.record("attest", ctx.now - asked)
            if self._attesters.suffice(self._attestations):
                self._release()
            elif is_long and len(self._attestations) == ceil(2 / 3 * len(self._asked)):
                self._wait((ctx.now - max(self._asked.values())) / 2)

    def _release(self) -> None:
        stage = self._stage
        if self._tile:
            members = stage.grid.column_members[self._column]
            # To myself as well: the attester may have used up its own room in my column with false ones.
            stage.outbox.post(members, Attested(stage.height, self._column, (*self._attestations.values(),)))
            if self._unsent:
                stage.outbox.post(members, self._tile, self._unsent)
