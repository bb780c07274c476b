"""My part in one try, from the block that opens it to the block that ends it."""

from collections.abc import Iterator

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.petitions import UNSIGNED, Petition
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training.crew import CrewJob
from swarmgrad.protocol.training.exchange import Exchange
from swarmgrad.protocol.training.repeats import Repeats
from swarmgrad.protocol.training.shares import ShareCollector
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types import training_messages as wire
from swarmgrad.protocol.types.entries import Deadline, Model, Result, Step, Tally, TimeUp
from swarmgrad.protocol.types.run import PeerId

OVERTIMES = 4
"""The overtime has so many parts, each half as long as the jobs had. In each, helpers come from farther."""


class Attempt:
    def __init__(self, stage: Stage) -> None:
        stage.mark("opened")
        # The ring draws my neighbours at random, so hardly ever a third of them are hostile.
        stage.timing.hostile = min(stage.view.hostile, len(stage.neighbours) // 3)
        self.stage, self._exchange = stage, Exchange(stage)
        places = (at for at, work in enumerate(stage.attempt.works) if stage.ctx.me in work.crew)
        place = next(places, None)
        self._repeats = Repeats(stage, self._exchange)
        self._job = None if place is None else CrewJob(stage, place, self._exchange, self._repeats)
        self._model: Model | None = None
        self._phase, self._phase_began = "", stage.ctx.now
        self._deadline: Deadline | None = None
        self._passed: Deadline | None = None

    @property
    def is_working(self) -> bool:
        return self._job is not None and self._job.is_wanted()

    def on_block(self, view: View, attempt: Try) -> None:
        stage = self.stage
        stage.view, stage.attempt = view, attempt
        if attempt.phase != self._phase:
            self._phase, self._phase_began = attempt.phase, stage.ctx.now
            if self._job and attempt.phase == "exchange":
                self._job.on_plan()
        if (deadline := attempt.deadline) != self._deadline:
            self._deadline = deadline
            if deadline == "overtime":
                self._work_overtime(OVERTIMES)
            else:
                stage.after(
                    lambda: (
                        stage.timing.for_jobs(attempt) if deadline == "jobs" else stage.timing.for_exchange
                    ),
                    lambda: self._on_deadline(deadline),
                )
        self._exchange.on_block()
        self._repeats.on_block()

    def on_model(self, model: Model, *, computes: bool) -> None:
        """My model is at the try's step. A peer that `computes` nothing still vouches for what it stores."""
        stage = self.stage
        self._repeats.computes = computes
        if self._model is None:
            # A job that I began ahead of time has held up my model.
            guess = stage.ahead.take(model.state_hash)
            lateness = max(0, stage.ctx.now - stage.marks["opened"] - (guess.seconds if guess else 0))
            stage.timing.record_lateness(lateness, stage.attempt)
            if computes and self._job and self._job.is_wanted():
                self._job.start(guess)
            elif not self._job:
                self._repeats.on_free()
        stage.mark("model")
        self._model = model
        if computes:
            self._exchange.on_model()

    def _on_deadline(self, deadline: Deadline | None) -> None:
        stage = self.stage
        if deadline == "jobs" and self._phase == "jobs":
            stage.is_overdue = True
            if self._job:
                self._job.on_deadline()
            self._repeats.on_block()
        if deadline == self._deadline:
            self._passed = deadline
        stage.host.changed()

    def _work_overtime(self, parts: int) -> None:
        stage = self.stage
        if not parts:
            self._on_deadline("overtime")
        elif self._deadline == "overtime":
            self._repeats.reach_farther()
            stage.after(
                lambda: stage.timing.for_jobs(stage.attempt) / 2, lambda: self._work_overtime(parts - 1)
            )

    def end(self, *, has_stepped: bool) -> None:
        stage = self.stage
        stage.scope.close()
        stage.mark("committed")
        self._exchange.end(has_stepped=has_stepped)
        is_hidden = stage.ctx.me not in stage.view.willing
        stage.timing.record_links(are_few=is_hidden and 2 * len(stage.ctx.links) < len(stage.view.voters) - 1)
        if self._model is None:
            stage.timing.record_lateness(stage.ctx.now - stage.marks["opened"], stage.attempt)
        if self._job:
            self._job.on_end()
        if has_stepped and not (self._phase == "jobs" and self._job):
            stage.timing.pace.record("exchange", stage.ctx.now - self._phase_began)
            if "whole" in stage.marks:
                stage.timing.pace.record("votes", stage.ctx.now - stage.marks["whole"])

    def on_message(self, sender: PeerId, message: wire.Message, blob: Blob | None) -> None:
        exchange = self._exchange
        match message:
            case wire.UpdateShare() if self._job and sender in self._job.signing.work.crew:
                self._job.signing.on_share(sender, message)
            case wire.HelperShare():
                self._repeats.on_share(sender, message)
            case wire.Plea():
                self._repeats.on_plea(sender, message)
            case wire.Majority():
                exchange.on_majority(message)
            case wire.UpdateProof():
                exchange.on_update_proof(message)
                self._repeats.on_proof(message.work)
            case wire.SliceShare() | wire.Proof():
                exchange.on_slice_news(sender, message, blob)
            case wire.Input() if blob:
                exchange.on_input(sender, message, blob)
                self._repeats.on_proof(message.part.work)
            case wire.Offer():
                exchange.intake.on_offer(sender, message)
            case wire.Take():
                exchange.offers.on_take(sender, message.parts)
            case wire.Queued():
                exchange.intake.on_queued(sender, message)
            case wire.Drop():
                exchange.offers.on_drop(sender, message.parts)
            case wire.Got():
                exchange.offers.on_got(sender, message.part)
            case wire.Ask():
                exchange.on_ask(sender, message.parts)

    def on_link(self, peer: PeerId) -> None:
        for signing in self._repeats.signings.values():
            signing.on_link(peer)
        self._exchange.intake.on_link(peer)
        self._exchange.offers.on_link(peer)

    def entries(self) -> list[Tally]:
        signings = self._repeats.signings.values()
        certificates = [each.certificate for each in signings if each.certificate and not each.work.certified]
        return [
            *certificates,
            *self._hidden_certificates(),
            *self._false_majorities(),
            *(self._job.entries() if self._job else ()),
        ]

    def _hidden_certificates(self) -> Iterator[Tally]:
        """In overtime, whoever knows a certificate that the ledger lacks sends it."""
        stage, works = self.stage, self.stage.attempt.works
        for at, proof in stage.proofs.items() if stage.attempt.deadline == "overtime" else ():
            if not works[at].certified:
                yield Tally(stage.number, works[at].name, Result("root", proof.root), proof.signed)

    def _false_majorities(self) -> Iterator[Tally]:
        stage = self.stage
        for at, majority in stage.majorities.items():
            name, root = stage.attempt.works[at].name, majority.root
            if stage.attempt.roots.get(name, root) != root:
                yield Tally(stage.number, name, Result("root", root), majority.signed)

    def collectors(self) -> list[ShareCollector]:
        """Their shares can convict once the ledger has certified other roots."""
        slices = self._exchange.columns.shares.values() if self._exchange.columns else ()
        return [*slices, *(signing.shares for signing in self._repeats.signings.values())]

    def petitions(self) -> Iterator[Petition]:
        stage, attempt = self.stage, self.stage.attempt
        # While my disk is full, a write may have gone only to memory.
        if self._exchange.stored and attempt.plan and self._model and stage.ctx.held_after is None:
            yield Step(attempt.number, self._exchange.stored, self._model, UNSIGNED)
        if self._passed and self._passed == attempt.deadline and not attempt.closing:
            yield TimeUp(self._passed, attempt.number, UNSIGNED)
