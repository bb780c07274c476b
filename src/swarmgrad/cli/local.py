"""`swarmgrad local`: a whole swarm on this machine, one process for each peer."""

import argparse
import os
import time
from contextlib import closing
from pathlib import Path

from swarmgrad.errors import Invalid
from swarmgrad.lab.local.launcher import Launcher
from swarmgrad.lab.local.plan import add_options
from swarmgrad.lab.local.report import Report, build_report, summary, write_report
from swarmgrad.lab.local.sites import Loopback, Site
from swarmgrad.lab.local.swarm import Swarm, open_swarm
from swarmgrad.node.compute.divergence import require_success
from swarmgrad.node.compute.figures import to_export
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view
from swarmgrad.node.usage import Usage, usage_of
from swarmgrad.tasks.base import Task
from swarmgrad.terminal import say


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser)


def _inspect_model(home: Home, report: Report) -> str | None:
    """Return the model's sample, and measure the losses that are missing because their peer was down."""
    losses, sample = dict(report["losses"]), None
    with closing(Reader(home)) as reader:
        task, run, history = reader.task, reader.run, reader.history
        for end, step in (("first", 0), ("last", report["steps"])):
            sampled = end == "last" and type(task).sample is not Task.sample
            if (sampled or step not in losses) and (model := history.model_at(step)):
                if step not in losses:
                    report[f"{end}_metrics"] = metrics = dict(to_export(run, model, task)[1])
                    losses |= {step: metrics.pop("loss")} if metrics else {}
                sample = task.sample(model.parameters) if sampled else None
            report[f"{end}_loss"] = losses.get(step)
    report["losses"] = sorted(losses.items())
    return sample


def _usage(swarm: Swarm, witness: int) -> Usage:
    """By the witness's ledger, with the failed batches of every honest peer."""
    honest = [swarm.home(number) for number in swarm.numbers if number not in swarm.attackers]
    view = stored_view(swarm.home(witness))
    return usage_of(view, honest, view.run.last_step(swarm.plan.steps)) if view else Usage()


def run(options: argparse.Namespace, site: Site | None = None) -> int:
    options.dir = options.dir or Path.cwd() / "runs" / f"{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}"
    with open_swarm(options, site or Loopback()) as swarm:
        plan, path, launcher = swarm.plan, options.dir / "report.json", Launcher(swarm)
        size = f"{swarm.run.calibration.floats:,} floats"
        print(f"{len(swarm.numbers)} peers train {plan.task} ({size}) in {options.dir}", flush=True)
        try:
            launcher.run()
        except KeyboardInterrupt:
            print(f"Stopped at step {launcher.trace.last_step}. Add `--dir {options.dir}` to resume.")
            raise
        finally:
            witness, chronicle = launcher.chronicle()
            report = build_report(launcher.trace, chronicle, launcher.joiner_keys(), launcher.startup_seconds)
            report["violations"] += launcher.crashes
            report["usage"] = usage = _usage(swarm, witness)
            write_report(path, report)
        if launcher.divergence:
            raise launcher.divergence
        sample = _inspect_model(swarm.home(witness), report)
        write_report(path, report)
        if (last := report["last_loss"]) is not None:
            require_success(swarm.run, report["steps"], last)
    print(f"{summary(report)}\nreport: {path}")
    if sample:
        print(f"\nThe model writes:\n\n{sample}")
    if report["violations"]:
        raise Invalid(f"the run broke a promise: {'; '.join(report['violations'][:3])}")
    usage.require_enough()
    for sentence in usage.sentences():
        say(sentence)
    return 0
