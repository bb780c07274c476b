"""What runs inside one peer's process: the ordinary shell, with the lab's slow machines and bad links."""

import asyncio
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import uvloop
from msgspec import Struct

from swarmgrad.lab.internet import inside
from swarmgrad.lab.links import EmulatedLink, lets_through
from swarmgrad.lab.local.scenario import Attack, Traits
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.home import Home
from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.node.shell import Parts, Shell
from swarmgrad.protocol import effects as fx
from swarmgrad.tasks.base import Vector

ORDERS_SIGNAL = signal.SIGUSR1


class Role(Struct, frozen=True):
    number: int
    home: str
    traits: Traits
    attack: Attack | None
    allies: tuple[int, ...]
    partitionable: bool
    """Emulating a link costs time, so only peers that need it get one."""
    namespace: str
    marks: str
    moved: bool = False
    """The launcher gives the owner's word."""


class Orders(Struct, frozen=True):
    """What the scenario wants of a peer now. It is a file, so that it outlasts a restart."""

    blocked: frozenset[bytes] = frozenset()
    muted: frozenset[bytes] = frozenset()
    """Keys that get nothing from this peer, although it hears them."""
    leave: bool = False


def orders_file(home: Home) -> Path:
    return home.path / "orders.json"


def read_orders(home: Home) -> Orders:
    path = orders_file(home)
    return msgspec.json.decode(path.read_bytes(), type=Orders) if path.exists() else Orders()


def _slowed(make: Callable[..., Engine], traits: Traits) -> Callable[..., Engine]:
    """Wraps the instance, because an attack may bring an engine class of its own."""

    def build(*arguments: Any) -> Engine:
        engine = make(*arguments)
        compute, time_batch = engine.gradient, engine.time_batch

        def gradient(parameters: Vector, seeds: Sequence[bytes], step: int) -> Vector:
            engine.turn_to(step)
            task, began = engine.task, time.monotonic()
            local_steps = engine.run.task.local_steps
            go_on, done, slept = task.between_steps, 0, 0.0

            def linger(batches: float) -> None:
                nonlocal slept
                took = time.monotonic() - began - slept
                pause = max(0, max(took, traits.gradient_seconds * batches) * traits.slowdown - took - slept)
                time.sleep(pause)
                slept += pause

            def between_steps() -> None:
                """A job takes its time step by step, so that it can be abandoned as a real one would."""
                nonlocal done
                linger(min(done / local_steps, len(seeds)))
                done += 1
                go_on()

            with patch.object(task, "between_steps", between_steps):
                result = compute(parameters, seeds, step)
            linger(len(seeds))
            return result

        def slow_batch(parameters: Vector) -> object:
            seconds = time_batch(parameters)
            return (
                max(seconds, traits.gradient_seconds) * traits.slowdown
                if isinstance(seconds, float)
                else seconds
            )

        vars(engine).update(gradient=gradient, time_batch=slow_batch)
        return engine

    return build


def _parts(role: Role, line: EmulatedLink) -> Parts:
    parts, traits = Parts(), role.traits
    if attack := role.attack:
        from swarmgrad.lab.attacks import parts_for

        parts = parts_for(
            attack.name, first_step=attack.first_step, settings=attack.settings, allies=role.allies
        )
    if traits.slowdown > 1 or traits.gradient_seconds:
        parts = replace(parts, engine=_slowed(parts.engine, traits))
    limited = traits.upload_mbit or traits.download_mbit or traits.delay_ms
    if (role.partitionable or limited) and not role.namespace:
        parts = replace(parts, shaper=line)
    return parts


async def _serve(role: Role, wait_for_start: Callable[[], None] | None) -> None:
    home, traits, loop = Home(Path(role.home)), role.traits, asyncio.get_running_loop()
    line = EmulatedLink(traits.upload_mbit, traits.download_mbit, traits.delay_ms / 1000)
    parts = replace(_parts(role, line), punches=partial(lets_through, traits.punch_odds, home.identity().key))
    shell = Shell(home, replace(parts, marks=Path(role.marks)), moved=role.moved)

    def obey() -> None:
        orders = read_orders(home)
        line.blocked, line.muted = set(orders.blocked), set(orders.muted)
        if orders.leave:
            loop.call_soon(shell.feed, fx.Leave())

    if wait_for_start:
        # Loading the task is the slow and uneven part of a start. A missing shard would have to be fetched.
        if all((home.shards / digest.hex()).exists() for digest in shell.engine.run.task.shards):
            _ = shell.engine.task
        wait_for_start()
    loop.add_signal_handler(ORDERS_SIGNAL, obey)
    loop.add_signal_handler(signal.SIGTERM, shell.feed, fx.Quit())
    obey()
    await shell.run()


def run_peer(role: Role, wait_for_start: Callable[[], None] | None) -> None:
    keep_freed_memory()
    with inside(role.namespace) if role.namespace else nullcontext():
        uvloop.run(_serve(role, wait_for_start))
