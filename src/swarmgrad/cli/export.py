"""`swarmgrad export`: write the parameters of a step that a peer holds."""

import json
from argparse import ArgumentParser, Namespace
from contextlib import suppress
from pathlib import Path

import numpy as np
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save_file

from swarmgrad.arguments import between
from swarmgrad.cli.card import NO_CREDITS, card_of, credits_in
from swarmgrad.cli.options import add_folder
from swarmgrad.errors import UserError, describe
from swarmgrad.node.compute.figures import to_export
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.last_good import Held, Runs, Stored, lender_of, open_runs
from swarmgrad.node.storage.drafts import atomically, is_vacant
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.succession.changes import replaces_model
from swarmgrad.node.succession.lineage import lineage_of
from swarmgrad.node.usage import expected_steps, usage_of
from swarmgrad.numeric.model import Model
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.registry import BUILT_IN
from swarmgrad.tasks.table import tensors_by_table
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)
    parser.add_argument(
        "file",
        type=Path,
        metavar="FILE",
        help="a .safetensors file. Under another name, the hf task writes a folder that transformers loads",
    )
    parser.add_argument(
        "--step",
        type=between(0, 1 << 40),
        metavar="K",
        help="a step that the folder holds (default: its latest)",
    )
    parser.add_argument(
        "--last", action="store_true", help="the last step's own parameters, in a run with a moving average"
    )
    parser.add_argument(
        "--merge", action="store_true", help="write a whole model, with the LoRA adapter added to its base"
    )
    parser.add_argument(
        "--force", action="store_true", help="replace FILE even if it is not an earlier export of this run"
    )


def run(arguments: Namespace) -> None:
    target: Path = arguments.file.resolve()
    with open_runs(home := Home(arguments.home)) as runs:
        _check_target(target, runs.own, force=arguments.force)  # Before the task, which is slow to load.
        if arguments.step is None:
            held, remarks = _latest(runs, None if arguments.force else target)
        else:
            held, remarks = runs.at(arguments.step), []
        (reader, model), run = held, held.run
        task, judge = _tasks(held)
        as_folder = target.suffix != ".safetensors" and task is not None and task.exports_folder
        if target.exists() and target.is_dir() != as_folder:
            kind = "folder" if as_folder else "file"
            raise UserError(f"{target} is not a {kind}, and this export is one: choose another name")
        if arguments.merge:
            (task or reader.task_of(run)).merge_adapter()
        credits = credits_in(reader) if as_folder else NO_CREDITS
    state_hash = model.state_hash().hex()
    averages = bool(model.spec.average_decay) and not arguments.last
    parameters = model.averaged() if averages else model.parameters
    with suppress(UserError):  # The held-out data may be gone.
        parameters = to_export(run, model, judge)[0] if averages and judge else parameters
    with atomically(target, last=("config.json", "adapter_config.json")) as draft:
        if task and as_folder:
            draft.mkdir()
            task.export(parameters, draft)
            card_of(held, judge, parameters, credits, arguments).write(draft)
        else:
            facts = {"run": reader.run_id.hex(), "step": str(model.step), "state_hash": state_hash}
            if parameters is not model.parameters:
                facts["average_decay"] = str(model.spec.average_decay)
            if task:
                tensors = task.tensors(parameters)
            else:
                tensors = tensors_by_table(
                    run.task, parameters, Shelf(lender_of(reader.home, home).shards).content
                )
            try:
                _write(tensors, {"format": "pt", **facts}, draft)
            except SafetensorError as error:
                raise UserError(f"cannot write {target} ({error}): check the disk's free space") from error
    say(f"Wrote step {model.step}, with state hash {state_hash}, to {arguments.file}")
    if parameters is not model.parameters:
        say("It holds the moving average of the parameters. --last writes those of the step itself.")
    elif averages:
        say("It holds the step's own parameters, since their moving average is worse than the run's start.")
    if run.task.name == "hf" and run.task.options.get("lora"):
        say(_about_adapter(arguments.file, merged=arguments.merge))
    for remark in remarks:
        say(remark)


def _about_adapter(export: Path, *, merged: bool) -> str:
    if (adapter := export / "adapter").is_dir():
        return f"It is the whole model, with its adapter merged in. The adapter alone is in {adapter}."
    if merged:
        return "It is the whole model, with its adapter merged in."
    if export.is_dir():
        return "It is an adapter, which needs peft and its base from the hub. --merge writes the whole model."
    return "It holds the base and the adapter apart, under peft's names. --merge adds them into one model."


def _latest(runs: Runs, target: Path | None) -> tuple[Held, list[str]]:
    """The last good model, and what the user should know of it."""
    latest: Model
    if isinstance(reader := runs.own, Reader):
        view, latest, saved_step = reader.latest()
        last, usage = expected_steps(view), usage_of(view, [reader.home]).sentences()
    else:
        latest, saved_step, last, usage = reader.latest_model(), reader.saved, reader.run.steps, []
    _check_not_worse(target, reader, latest.step, saved_step)
    task, remarks = None, []
    with suppress(Exception):  # `_tasks` says so, if the export needs it.
        task = reader.task
    held = runs.last_good(latest, task)
    if held.model.step != latest.step:
        remarks.append(
            f"The run's loss had blown up by step {latest.step}, so this is the best step held here."
        )
    if latest.step < saved_step:
        remarks.append(
            f"The ledger has reached step {saved_step}, but this peer does not hold the later steps."
        )
    elif latest.step < last:
        remarks.append(f"That is not the run's last step, {last}. Other peers may hold later ones.")
    return held, remarks + usage


def _check_not_worse(target: Path | None, reader: Stored, step: int, saved_step: int) -> None:
    """A folder that is behind must not pass off an untrained model, or replace a later export."""
    advice = "let the peer catch up, or export from another member's folder"
    if step == 0 < saved_step:
        raise UserError(
            f"{reader.home.path} holds none of the run's {saved_step} steps in its ledger and packs: {advice}"
        )
    if target and target.is_file():
        facts = facts_of(target)
        held = facts.get("step", "")
        if facts.get("run") == reader.run_id.hex() and held.isdecimal() and int(held) > step:
            raise UserError(
                f"{target} holds step {held}, and this peer only step {step}: choose another name, {advice}"
            )


def facts_of(export: Path) -> dict[str, str]:
    with suppress(SafetensorError), safe_open(export, "numpy") as file:
        return dict(file.metadata() or {})
    return {}


def _tasks(held: Held) -> tuple[Task | None, Task | None]:
    """The task that writes the model, and the one that measures it. Both are its step's, if that loads.

    A custom task may have been edited or removed since the run, and a peer drops data that was replaced.
    """
    spec, present = held.run.task, held.reader.run
    try:
        task = held.reader.task_of(held.run)
    except Exception as error:
        if spec.name not in BUILT_IN:
            say(f"The run's task does not load ({describe(error)}).")
            say("So the tensors are named as in the run file, and their held-out loss is not checked.")
            return None, None
        if spec.has_data_of(present.task) or replaces_model(spec, present.task):
            raise
        say("The folder no longer has this step's data, so its held-out loss is not checked.")
        return held.reader.task_of(present), None
    return task, task


def _check_target(target: Path, reader: Stored, *, force: bool) -> None:
    """Only an export of this run, or of one that it continues, is replaced unasked. A folder never is."""
    if not target.parent.is_dir():
        raise UserError(f"there is no folder {target.parent}: make it first")
    inside = target.is_relative_to(reader.home.path.resolve())
    if inside and target.exists() and target.suffix != ".safetensors":
        raise UserError(f"{target} belongs to the peer: choose another name")
    if target.is_dir():
        if not is_vacant(target):
            raise UserError(f"{target} exists: remove it, or choose another name")
    elif target.exists() and not target.is_file():
        raise UserError(f"{target} is not an ordinary file: choose another name")
    elif target.exists() and target.stat().st_size and not force:
        run = facts_of(target).get("run")
        if run != reader.run_id.hex() and run not in [name.hex() for name in lineage_of(reader.home)]:
            held = "the export of another run" if run else "something other than an export"
            raise UserError(f"{target} holds {held}: move it away, or add --force to `swarmgrad export`")


def _write(tensors: dict[str, Vector], facts: dict[str, str], path: Path) -> None:
    save_file({name: np.require(array, None, "C") for name, array in tensors.items()}, path, facts)
    # safetensors writes the facts in a random order, and two exports of one step should be the same file.
    with path.open("r+b") as file:
        size = int.from_bytes(file.read(8), "little")
        header = json.loads(file.read(size)) | {"__metadata__": facts}
        file.seek(8)
        file.write(json.dumps(header, separators=(",", ":"), ensure_ascii=False).encode().ljust(size))
