"""Reading a peer's folder without changing it, whether or not the peer is running."""

from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import NamedTuple, TypeVar

from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.engine import regenerate
from swarmgrad.node.compute.history import History, is_of_another_run, latest_view
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.storage.store import READY, Store
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.registry import founding_threads
from swarmgrad.tasks.rounds.rounds import retune

TRIES = 5
"""How often a running peer may prune what is being read."""
T = TypeVar("T")


class Latest(NamedTuple):
    view: View
    model: BoundedModel
    saved_step: int
    """The last that the peer is known to have saved. Damaged or missing files leave the model behind it."""


def hashed_step(view: View) -> int:
    """The last step whose state hash has been published."""
    published = view.state.training.published
    return published[0] if published else view.run.start


def refuse_unfinished_swap(home: Home) -> None:
    if Home(home.path / READY).run_file.exists():
        raise UserError(
            f"{home.path} is between two runs: repeat the interrupted `init`, `join`, `migrate` or `switch`"
        )


class Reader:
    def __init__(self, home: Home, shards: Path | None = None, *, every_page: bool = True) -> None:
        """`shards` is where the data is, if `home` is an earlier run that a folder keeps."""
        self._shards = shards or home.shards
        self._new_store = partial(Store, home.path, readonly=True, every_page=every_page)
        refuse_unfinished_swap(home)
        self.home, self.run, self.run_id = home, home.run(), home.run_blob().digest
        """`run` has the amendments of the latest view that has been read."""
        self._known = (-1, -1)
        """That view's height and step."""
        self._tasks: dict[object, Task] = {}
        self._open()

    def _open(self) -> None:
        self.store = self._new_store()
        try:
            refuse_unfinished_swap(self.home)
            if self.home.run_blob().digest != self.run_id:
                raise UserError(f"{self.home.path} has just moved to another run: try again")
        except UserError:
            self.store.close()
            raise
        self.history = History(
            self.store, self.run, lambda: regenerate(self.task_at(self.run.start), self.run), self.run_at
        )

    def follow(self, view: View) -> View:
        """Learn of its amendments."""
        if (known := (view.last_height, view.step)) > self._known:
            self.run, self._known = view.run, known
        return view

    def run_at(self, step: int) -> Run:
        if step > max(self._known[1], self.run.start):
            self.view()
        return self.run.at(step)

    def task_at(self, step: int) -> Task:
        return self.task_of(self.run_at(step))

    def task_of(self, run: Run) -> Task:
        spec = run.task
        if (data := (spec.dataset, spec.shards)) not in self._tasks:
            self._tasks[data] = Shelf(self._shards).load_task(spec, founding_threads(spec))
        return retune(self._tasks[data], spec)

    @property
    def task(self) -> Task:
        """That of the last step that can be read."""
        if self._known[0] < 0:
            with suppress(Invalid):
                self.despite_damage(self.view)
        return self.task_at(self._known[1])

    def genesis(self) -> View:
        require(
            not is_of_another_run(self.store, self.run_id, Verifier()),
            f"{self.home.run_file} is not the run file that the ledger began with",
        )
        return ledger.genesis(self.run.founded, self.run_id, Verifier())

    def view(self) -> View:
        try:
            return self.follow(latest_view(self.store, self.genesis()))
        except Invalid:
            if self.store.gaps or self.store.first() <= 1:
                raise
        # Its peer may have gone on from a snapshot since the packs were listed.
        with closing(self._new_store()) as store:
            return self.follow(latest_view(store, self.genesis()))

    def saved_step(self) -> int:
        """That of the last block that can be read."""
        for height in range(self.store.height(), self.store.first() - 1, -1):
            with suppress(Invalid):
                return self.history.block(height).step
        return self.run.start

    def latest(self) -> Latest:
        """As far as the folder can be read, even if its peer is adding and pruning steps meanwhile."""
        known = max(last_logged_step(self.home), self.saved_step())  # First, so that it is never the newer.

        def before_damage() -> Latest:
            return Latest(view := self.view(), self.latest_model(view), known)

        view, model, saved_step = self.despite_damage(self._latest_beside_peer, before_damage)
        return Latest(view, model, max(saved_step, known))

    def despite_damage(self, read: Callable[[], T], again: Callable[[], T] | None = None) -> T:
        """If `read` meets a damaged block, the ledger ends before the first such from then on."""
        try:
            return read()
        except Invalid:
            sound = self.store.sound_heights()
            gap = next(height for height in count(self.store.first()) if height not in sound)
            if gap > self.store.height():
                raise
        self.store.gaps = (gap,)
        return (again or read)()

    def _latest_beside_peer(self) -> Latest:
        """The packs are listed after the ledger is read, so that the list is never the older of the two."""
        view = self.view()
        self._list_packs_again()
        for _ in range(TRIES):
            model, listed = None, self.history.checkpoint_steps()
            with suppress(UserError):
                if (model := self.latest_model(view)).step == view.step:
                    return Latest(view, model, view.step)
            later = self.view()
            self._list_packs_again()
            if set(listed) <= set(self.history.checkpoint_steps()):
                break
            view = later
        del model
        return Latest(view, self.latest_model(view), view.step)

    def _list_packs_again(self) -> None:
        self.store.close()
        self._open()

    def latest_model(self, view: View) -> BoundedModel:
        """The last step that the stored aggregates reach, checked against the ledger's state hash.

        The newest step has no published hash until a later block. It is then one certified
        aggregate away from a step that has.
        """
        history = self.history
        model = history.model_at(hashed_step(view), exactly=False)
        if model is None:
            raise UserError(f"{self.home.path} holds no model yet: let the peer run until it has caught up")
        # A peer that has gone on from a later state may lack the block after its old ledger's last.
        if model.step == self.run.start or history.publisher(model.step) or history.find(model.step + 1):
            self.check_published(model)
        if model.step == view.step - 1 and (work := next(history.works(model.step + 1, 1), None)):
            history.advance(model, work)
        return model

    def model_at(self, step: int) -> BoundedModel:
        """Checked like the latest one."""
        view = self.despite_damage(self.view)
        self._list_packs_again()
        if step > (last := view.step):
            raise UserError(f"{self.home.path} has reached only step {last}")
        if step == last:
            model: BoundedModel | None = self.latest_model(view)
        else:
            # Like the newest, the last step before a hole is one certified aggregate from a published hash.
            hashed = step if step <= self.run.start or self.history.publisher(step) else step - 1
            if model := self.history.model_at(hashed):
                self.check_published(model)
                if hashed < step:
                    self.history.replay(model)
        if model and model.step == step:
            return model
        held = (start for start in self.history.checkpoint_steps() if start > step)
        after = next((start for start in held if self.history.checkpoint(start)), None)
        nearest = "" if after is None else f", and the next that it holds is {after}"
        raise UserError(f"{self.home.path} lacks step {step}{nearest}: only an archive keeps every step")

    def model(self, step: int) -> BoundedModel | None:
        """The last one up to that step which the packs reach, checked against its hash if it has one yet."""
        model = self.history.model_at(step, exactly=False)
        if model and (model.step == self.run.start or self.history.publisher(model.step)):
            self.check_published(model)
        return model

    def check_published(self, model: BoundedModel) -> None:
        published: bytes | None = self.run.calibration.initial_digest
        if model.step > self.run.start:
            block = self.history.publisher(model.step)
            published = block.state_hash if block else None
        require(model.state_hash() == published, f"step {model.step} does not have its published state hash")

    def close(self) -> None:
        self.store.close()


def stored_view(home: Home) -> View | None:
    """None if the folder has no ledger that can be read, which its peer will then fetch."""
    with suppress(Invalid, UserError, OSError), closing(Reader(home)) as reader:
        return reader.despite_damage(reader.view)
    return None


def stored_run(home: Home) -> Run:
    """With the amendments of its ledger, if that can be read."""
    return view.run if (view := stored_view(home)) else home.run()
