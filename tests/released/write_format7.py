"""Writes the archives in `format7/`, each with the release's own answers about it in a JSON file.

Commit 112902cc wrote the stored ones. Run this file with the Python of a checkout of that commit, and give
the names of the runs to write. The answers come from the installed release's rules, so never write them with
a later one.
"""

import shutil
import sys
from contextlib import closing
from functools import partial

import recipes
from recipes import HERE, SLOW, SYNTHETIC, TINY_TEXT, amend, local, records, sha256, swarmgrad

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader

OFTEN = "[rules]\ncheckpoint_steps = 8\n"


def short_steps():
    """Each step has a quarter of its batches, and the optimizer decays, clips and averages."""
    optimizer = "[optimizer]\nweight_decay = 0.1\nclip_norm = 0.5\naverage_decay = 0.9\n"
    local(f"{SYNTHETIC} --peers 2 --steps 12", f"{optimizer}{OFTEN}step_batches = 8\njob_batches = 2\n")


def larger_steps():
    """The step grows during the warm-up, and another amendment is still to come."""
    optimizer = "[optimizer]\nwarmup_steps = 40\n"

    def twice():
        amend(3, f"{optimizer}{OFTEN}step_batches = 6\n", "--at-step", 12)
        amend(13, f"{optimizer}learning_rate = 0.0001\n{OFTEN}step_batches = 6\n", "--at-step", 26)
        recipes.await_event('"applied","step":22,')
        raise StopIteration

    try:
        local(f"{records()} --peers 3 --steps 60", f"{optimizer}{OFTEN}step_batches = 3\n{SLOW}", twice)
    except StopIteration:
        return


def convicted():
    """One liar sits out its suspension, and the other is banned."""
    patient = '[[attack]]\nname = "sign-flip"\ncount = 1\nsettings = { patient = true }\n'
    local(f"{SYNTHETIC} --peers 14 --steps 20 --attack bad-slice:1", OFTEN + patient)


def migrated():
    """Its folders keep the run of format 6."""
    shutil.unpack_archive(HERE / "folders/banned.tar.xz")
    swarmgrad("migrate", "run")
    swarmgrad("local", "--dir", "run", "--steps", 26)


RUNS = {
    "amended_rate": recipes.amended_rate,
    "amended_data": partial(recipes.amended_data, 8),
    "larger_steps": larger_steps,
    "short_steps": short_steps,
    "paused": recipes.paused,
    "streamed": recipes.streamed,
    "admitted": recipes.admitted,
    "successor": recipes.successor,
    "striped": recipes.striped,
    "pruned": recipes.pruned,
    "convicted": convicted,
    "migrated": migrated,
    "rounds": partial(local, "--peers 4 --steps 10 --data LICENSE", f"{TINY_TEXT}local_steps = 2\n{OFTEN}"),
    "script": partial(recipes.script, "shuffled"),
    "chat": recipes.chat,
    "lora": partial(recipes.chat, "[task.lora]\nr = 2\n"),
}


def answers(path):
    """What the installed release says of one peer's folder."""
    weights = recipes.exported_sha256(path)
    with closing(Reader(Home(path))) as reader:
        view, model, _ = reader.latest()
        workers = view.state.workers
        return {
            "run_id": reader.run_id.hex(),
            "heights": [reader.store.first(), view.state.height],
            "step": model.step,
            "last_step": view.run.steps,
            "state_hash": model.state_hash().hex(),
            "arrays_sha256": [sha256(array.tobytes()) for array in model.arrays],
            "export_sha256": weights,
            "banned": sorted(view.state.roll.banned),
            "convicted": sorted(workers.notices),
            "credit": sorted(workers.credit.items()),
        }


if __name__ == "__main__":
    for name in sys.argv[1:]:
        recipes.store(HERE / f"format7/{name}.tar.xz", HERE / f"format7/{name}.json", RUNS[name], answers)
