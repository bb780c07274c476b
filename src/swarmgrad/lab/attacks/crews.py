"""Ways to let a crew or a call down without signing anything false."""

from collections import deque
from collections.abc import Collection, Iterable
from dataclasses import replace
from statistics import median
from typing import Annotated, Any

from msgspec import Meta, structs

from swarmgrad.lab.attacks.base import Scene, Unprovable
from swarmgrad.lab.attacks.gradients import drift_direction
from swarmgrad.protocol.consensus.height import Wants
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.rules.tallies import has_signed
from swarmgrad.protocol.training.jobs import Computed, ComputeUpdate, TaskFailed
from swarmgrad.protocol.types.entries import MAX_BATCH_MS, Entry, Result, Tally
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import (
    HelperShare,
    Input,
    Majority,
    Proof,
    SliceShare,
    UpdateProof,
    UpdateShare,
)
from swarmgrad.tasks.base import Vector


class Withholder(Unprovable):
    """The base of attacks that keep some of their signatures back. It says that it is ready all the same."""

    def signs_update(self, work: Work) -> bool:
        return True

    def signs_slices(self) -> bool:
        return True

    def is_my_turn(self, group: Collection[PeerId]) -> bool:
        """One ally is enough to break a group. The one with the fewest misses does, to stay off the bench."""
        return self.ctx.me == min(self.allies.intersection(group), key=self.misses_of)

    def misses_of(self, ally: PeerId) -> tuple[int, PeerId]:
        return self.ctx.view.state.workers.scores.get(ally, 0), ally

    def sends(self, send: Send) -> Iterable[Send]:
        message = send.message
        if self.work and not self.signs_update(self.work):
            # Whoever gets a certificate with my share in it passes that on to the leader.
            signed = message.signed if isinstance(message, UpdateProof | Majority | Input) else None
            has_mine = signed is not None and self.ctx.me in signed.signers
            if has_mine and isinstance(message, Input):
                return [replace(send, message=structs.replace(message, signed=None))]
            if has_mine or isinstance(message, UpdateShare | HelperShare):
                return []
        return [] if isinstance(send.message, SliceShare | Proof) and not self.signs_slices() else [send]

    def wants(self, wants: Wants) -> Wants:
        return wants._replace(entries=list(filter(self._is_given, wants.entries)))

    def _is_given(self, entry: Entry) -> bool:
        is_mine = isinstance(entry, Tally) and self.ctx.me in entry.signed.signers
        return not (is_mine and self.work) or self.signs_update(self.work)


class Idle(Withholder):
    """Keeps saying that it is ready, and signs no update and no slice."""

    def signs_update(self, work: Work) -> bool:
        return False

    def signs_slices(self) -> bool:
        return False


class Shirk(Idle):
    """Allies take turns to break every crew that one of them is in. None signs a slice."""

    one_in: Annotated[int, Meta(ge=1)] = 1
    """They break crews at one step in so many."""

    def signs_update(self, work: Work) -> bool:
        return work.job.step % self.one_in > 0 or not self.is_my_turn(work.crew)


class Straggle(Withholder):
    """Breaks its crew, and signs the true root once the plan is fixed, so as to get no miss."""

    def start(self) -> None:
        self._computed = b"", b""

    def result(self, job: Job[Any], result: Any) -> Any:
        if isinstance(job, ComputeUpdate) and isinstance(result, Computed):
            self._computed = job.name, result.root
        return result

    def signs_update(self, work: Work) -> bool:
        return not self.is_my_turn(work.crew)

    def wants(self, wants: Wants) -> Wants:
        kept, (name, root), work = super().wants(wants), self._computed, self.work
        if not (self.attempt and self.attempt.plan and work and work.name == name):
            return kept
        if self.ctx.me in has_signed(work):
            return kept
        late = self.sign_result(self.attempt.number, name, Result("root", root))
        return kept._replace(entries=[late, *kept.entries])


class SpoilCalls(Withholder):
    """Allies take turns to break their crews while a call is open, so that it spends its odds in vain."""

    def signs_update(self, work: Work) -> bool:
        return not (self.ctx.view.state.rings.call and self.is_my_turn(work.crew))


class Boast(Withholder):
    """Claims the quickest machine, to be most of the ring. It signs true updates, but no slice."""

    def stated_ms(self, honest: int) -> int:
        return 1

    def signs_slices(self) -> bool:
        return False


class Years(Idle):
    """Is ready at once, states weeks for a batch to stretch the deadlines, and then signs nothing."""

    def stated_ms(self, honest: int) -> int:
        return MAX_BATCH_MS


class Veto(Withholder):
    """Says that a batch fails. Where allies are most of a crew all do, so that the honest get the miss."""

    def result(self, job: Job[Any], result: Any) -> Any:
        if not (isinstance(job, ComputeUpdate) and self.work):
            return result
        crew = self.work.crew
        is_majority = 2 * len(self.allies.intersection(crew)) > len(crew)
        return TaskFailed([0], "a veto") if is_majority or self.is_my_turn(crew) else result


class Fickle(Veto):
    """Vetoes, rests and boasts in turns, to force new rings and to leave the bench to the honest."""

    def stated_ms(self, honest: int) -> int:
        return (honest, 0, 1)[self.ctx.view.state.training.tries // 3 % 3]


class Withhold(Withholder):
    """Signs an update only if it leans along `drift_direction` more than most do, rounding included."""

    def start(self) -> None:
        self._leans: deque[float] = deque([0.0], maxlen=16)
        self._unwelcome: UpdateJob | None = None

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        codec, name = scene.view.codec(1), scene.job.name(scene.view.domain.run_id)
        rounded = codec.decode("input", 0, codec.encode(honest, name)[0])
        lean = float(rounded @ codec.take(0, drift_direction(scene.view.run)))
        self._unwelcome = scene.job if lean < median(self._leans) else None
        self._leans.append(lean)
        return honest

    def signs_update(self, work: Work) -> bool:
        return work.job != self._unwelcome
