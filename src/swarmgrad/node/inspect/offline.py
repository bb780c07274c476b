"""Reading a peer's folder without changing it, whether or not the peer is running."""

from functools import cached_property
from pathlib import Path

from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import UserError
from swarmgrad.node.compute.engine import regenerate
from swarmgrad.node.compute.history import History, latest_view
from swarmgrad.node.home import Home
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import require
from swarmgrad.tasks.base import Task


class Reader:
    def __init__(self, home: Home, shards: Path | None = None) -> None:
        """`shards` is where the data is, if `home` is an earlier run that a folder keeps."""
        self._shards = shards or home.shards
        self.home, self.run, self.run_id = home, home.run(), home.run_blob().digest
        self.store = Store(home.path, readonly=True)
        self.history = History(self.store, self.run, lambda: regenerate(self.task, self.run))

    @cached_property
    def task(self) -> Task:
        return Shelf(self._shards).load_task(self.run.task)

    def genesis(self) -> View:
        if self.store.height():
            matches = self.history.block(1).parent == self.run_id
            require(matches, f"{self.home.run_file} is not the run file that the ledger began with")
        return ledger.genesis(self.run, self.run_id, Verifier())

    def view(self) -> View:
        return latest_view(self.store, self.genesis())

    def latest_model(self, view: View) -> Model:
        """The last step that the stored aggregates reach, checked against the ledger's state hash.

        The newest step has no published hash until the next block. It is then one certified
        aggregate away from a step that has.
        """
        state, history = view.state, self.history
        model = history.model_at(max(state.hashed_step, self.run.start), exactly=False)
        if model is None:
            raise UserError(f"{self.home.path} holds no model yet: let the peer run until it has caught up")
        self.check_published(model)
        if model.step == state.step - 1 and (work := history.block(history.height_of(state.step)).work):
            history.advance(model, work)
        return model

    def check_published(self, model: Model) -> None:
        published: bytes | None = self.run.calibration.initial_digest
        if model.step > self.run.start:
            block = self.history.publisher(model.step)
            published = block.state_hash if block else None
        require(model.state_hash() == published, f"step {model.step} does not have its published state hash")

    def close(self) -> None:
        self.store.close()
