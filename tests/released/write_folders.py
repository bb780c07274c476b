"""Writes the archives in `folders/`, each with the release's own answers about it in a JSON file.

Commit 8c65cc67 wrote the stored ones. Run this file with the Python of a checkout of that commit, and give
the names of the runs to write. The run `upgraded` also needs the path of commit 00a47b9d's `src` in
`REVISION_1`. The name `revision_1` writes only answers, about the folders that 00a47b9d has left in
`tests/migration`. The answers come from the installed release's rules, so never write them with a later
one.
"""

import os
import sys
from contextlib import closing
from functools import partial

from recipes import (
    HERE,
    SYNTHETIC,
    TINY_TEXT,
    admitted,
    amended_data,
    amended_rate,
    chat,
    exported_sha256,
    local,
    paused,
    pruned,
    records,
    script,
    sha256,
    store,
    streamed,
    striped,
    successor,
    swarmgrad,
)
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import confirmations, credit, gradients

from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import SNAPSHOT, commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import batches, roll


def upgraded():
    """Commit 00a47b9d founds it at revision 1, and the installed release takes it on to revision 2."""
    older = os.environ | {"PYTHONPATH": os.pathsep.join([os.environ["REVISION_1"], os.getcwd()])}
    local(f"{records()} --peers 3 --steps 6", "[rules]\ncheckpoint_steps = 4\n", env=older)
    swarmgrad("local", "--dir", "run", "--steps", 19)


RUNS = {
    "amended_rate": amended_rate,
    "paused": paused,
    "amended_data": partial(amended_data, 8),
    "amended_data_late": partial(amended_data, 16),
    "streamed": streamed,
    "admitted": admitted,
    "upgraded": upgraded,
    "successor": successor,
    "striped": striped,
    "pruned": pruned,
    "banned": partial(local, f"{SYNTHETIC} --peers 7 --steps 20 --attack sign-flip:1"),
    "rounds": partial(
        local,
        "--peers 7 --steps 7 --data LICENSE",
        TINY_TEXT + "local_steps = 2\n[rules]\ncheckpoint_steps = 4\n",
    ),
    "few": lambda: local(f"{records()} --peers 7 --steps 6", "[rules]\nfew_train = true\n"),
    "script": partial(script, "shuffled"),
    "script_in_order": partial(script, "in_order"),
    "script_weighted": partial(script, "weighted"),
    "script_own_sampler": partial(script, "own_sampler"),
    "script_frozen": partial(script, "frozen"),
    "script_rounds": partial(script, "shuffled", "[task]\nlocal_steps = 3\n"),
    "chat": chat,
    "chat_rounds": partial(chat, "local_steps = 2\n"),
}


def confirmed_gradients(reader):
    """What the task needs to compute each gradient of the first steps again, with the hash of the result."""
    view = reader.genesis()
    for commit in list(commits(reader.store)):
        block, after = ledger.accept(view, commit)
        for peer in confirmations.of_step(view, block.work) if block.work else ():
            spec, model = gradients.due(view, peer, block.state_hash), reader.model_at(block.hashed_step)
            gradient = reader.task_at(spec.step).mean(
                model.parameters, spec.batch_seeds, spec.effort, spec.step
            )
            yield {
                "parameters_of_step": model.step,
                "seeds": [seed.hex() for seed in spec.batch_seeds],
                "effort": spec.effort,
                "step": spec.step,
                "sha256": sha256(gradient.tobytes()),
            }
        view = after


def place_in_the_data(view):
    unused = batches.inherited(view.run, batches.unused(view.state))
    numbers = [int.from_bytes(unused[at : at + 4]) for at in range(0, len(unused), 4)]
    return {"dealt_shards": view.state.training.dealt, "unused_batches": numbers}


def last_stored_state(reader):
    """The cached one or that of the last checkpoint, whichever is later. Without either it is the first."""
    first, cached = reader.genesis(), reader.store.get(SNAPSHOT)
    states = first.state, bases.latest(reader.store), cached and bases.decode_state(cached)
    state = max(filter(None, states), key=lambda state: state.height)
    view = View(first.run, first.domain, first.verifier, state)
    return {"height": state.height, "step": state.training.step, **place_in_the_data(view)}


def answers(path, with_gradients):
    """What the installed release says of one peer's folder."""
    weights = exported_sha256(path)
    with closing(Reader(Home(path))) as reader:
        view, model, _ = reader.latest()
        state, run = view.state, view.run
        members, training = state.membership.members, state.training
        return {
            "run_id": reader.run_id.hex(),
            "revisions": [run.revision, state.revision.applied],
            "heights": [reader.store.first(), state.height],
            "step": model.step,
            "last_step": run.steps,
            "learning_rate": run.optimizer.learning_rate,
            "state_hash": model.state_hash().hex(),
            "arrays_sha256": [sha256(array.tobytes()) for array in model.arrays],
            "export_sha256": weights,
            "members": [[member.key.hex(), member.address] for member in members],
            "voters": sorted(view.grid.voters),
            "away": sorted(state.membership.away),
            "on_roll": sorted(roll.members(state)),
            "invited": roll.expected(state),
            "counted": roll._counted(run.rules, state),
            "admitted": run.admitted + len(state.membership.invitations),
            "banned": sorted(state.membership.banned),
            "marked": sorted(state.trials.marks),
            "credit": credit.batches(training.credit, len(members)).tolist(),
            "checked": credit.batches(training.checked, len(members)).tolist(),
            "data_since": run.epochs_since,
            "place": place_in_the_data(view),
            "last_stored_state": last_stored_state(reader),
            "gradients": list(confirmed_gradients(reader)) if with_gradients else [],
        }


def write(name):
    path, said_path = HERE / "folders" / f"{name}.tar.xz", HERE / "folders" / f"{name}.json"
    if name == "revision_1":
        path, said_path = HERE.parent / "migration/format6.tar.xz", HERE / "revision_1.json"
    has_gradients = name.startswith(("script", "chat", "revision_1"))
    store(
        path,
        said_path,
        RUNS.get(name),
        lambda home: answers(home, has_gradients and "migrated" not in str(home)),
    )


if __name__ == "__main__":
    for name in sys.argv[1:]:
        write(name)
