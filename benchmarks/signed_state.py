"""What it costs to sign the ledger's state, and how long the chain of its voters grows.

    python benchmarks/signed_state.py state --peers 100 1000 1800
    python benchmarks/signed_state.py sizes --peers 100 300
    python benchmarks/signed_state.py chain

`state` applies the real rules to made-up steps, since the simulator would take hours at these sizes.
Its sizes are a block's and a state's in kB, and the MB that `join` sets aside for the ledger and the log.
Those steps have no roots or pledges. `sizes` gives the true bytes of a few simulated steps.
"""

import argparse
import random
import timeit
from functools import partial
from unittest.mock import patch

import msgspec
import numpy as np
from msgspec.structs import replace
from swarmgrad.protocol.rules.parts import radius, speeds
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.setup.ledger_size import most_bytes, state_bytes, step_bytes
from swarmgrad.protocol.quorums import fewest_voters, most_hostile, quorum, tolerated
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Outcome, Roots, SliceResult, Work
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Certificate
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Dataset
from swarmgrad.protocol.types.signing import member_of

STEPS, STEP_SECONDS, DAY = 100_000, 10, 86_400


def next_step(view: View, chance: random.Random, missing: float) -> Block:
    """Each input is `missing` with these odds."""
    grid, state, slices, noise = view.grid, view.state, [], chance.randbytes
    for column in range(grid.columns):
        senders = {peer for peer in grid.place if chance.random() >= missing}
        timed = speeds.is_timed(state.training.step + 1, column, grid.columns, len(grid.place))
        result = SliceResult(
            bitmap.pack(range(grid.rows)), bitmap.pack(senders), noise(32),
            Outcome(noise(32), b"", norm=0.1, residue=noise(32)),
            lengths=radius.pack_lengths(1 + chance.random() for _ in senders.intersection(view.sampled)),
            timings=noise(2 * len(senders) * timed), residues=noise(FINGERPRINT_BYTES * grid.rows),
        )  # fmt: skip
        slices.append(result)
    parent = Certificate(0, bitmap.pack(grid.voters), noise(48)) if state.height else None
    checkpoint = noise(32) if ledger.checkpoint_is_due(view.run, state.training.step) else None
    work = Work(view.radii, tuple(slices), Roots())
    return Block(
        view.height,
        0,
        state.tip,
        parent,
        noise(48),
        state.training.step + 1,
        noise(32),
        checkpoint,
        work,
        False,
        (),
    )


def measure_state(peers: int, missing: float, *, data: bool) -> None:
    chance, run = random.Random(0), Simulation([Profile()], steps=STEPS).run
    founders = tuple(
        member_of(FakeIdentity(chance.randbytes(32)), "203.0.113.100:7400") for _ in range(peers)
    )
    dataset = Dataset(bytes(22), 1 << 24, 4096, 4) if data else None
    run = replace(run, founders=founders, task=replace(run.task, dataset=dataset))
    # Shuffle buffers are full only after 2,000 steps.
    with (
        patch.object(ledger.confirmations, "check", lambda *_: {}),
        patch.object(ledger.batches, "FIRST_BATCHES", 1024),
    ):
        view = ledger.genesis(run, bytes(32), FakeVerifier())
        for _ in range(45):
            before, draft = view, next_step(view, chance, missing)
            view = ledger.extend(view, block := ledger.sealed(view, draft, vouched=True), vouched=True)
            before.children.clear()
        encoded = canonical(view.state)

        def rules() -> None:
            ledger._apply(View(run, view.domain, view.verifier, before.state), draft, b"", vouched=True)

        jobs = rules, partial(seal_of, view.state), partial(msgspec.msgpack.decode, encoded, type=State)
        times = [f"{1e3 * min(timeit.repeat(job, number=1, repeat=15)):.1f}" for job in jobs]
    fields = msgspec.msgpack.decode(encoded, type=dict[str, msgspec.Raw])
    largest = sorted(fields, key=lambda name: -len(fields[name]))[:4]
    parts = ", ".join(f"{name} {len(fields[name]) / 1e3:,.0f}" for name in largest)
    sizes = f"{len(block) / 1e3:.1f}", f"{len(encoded) / 1e3:,.0f}", f"{most_bytes(run, peers) / 1e6:.0f}"
    print("", peers, f"{missing:.0%}", "yes" if data else "no", *sizes, *times, parts, "", sep=" | ")


def measure_sizes(peers: int, steps: int, *, few_train: bool) -> None:
    swarm = WatchedSwarm(
        peers, delay=0.02, gradient=2, options={"floats": 64}, rules={"few_train": few_train}
    )
    foretold = step_bytes(swarm.run, peers), state_bytes(swarm.run, peers)
    print(f"{peers} members, few_train={few_train}: `join` allows {foretold[0]:,} and {foretold[1]:,} bytes")
    for _ in range(steps):
        known = len(swarm.checker.blocks)
        swarm.advance(1, seconds=900)
        blocks = " + ".join(f"{len(encode(block)):,}" for block in swarm.checker.blocks[known:])
        print(f"  blocks {blocks}, state {len(canonical(swarm.checker.view.state)):,}", flush=True)


def measure_chain(peers: int, awake: float, turnover: float) -> None:
    """Each member is `awake` for a share of its day, and so large a share is replaced each day."""
    chance, hostile = np.random.default_rng(0), most_hostile(peers)
    names, zones, every = np.arange(peers), chance.random(peers), max(2, peers // 32)
    trusted = {"third": set(), "roll": set()}
    hops, voters, before, changes, largest = dict.fromkeys(trusted, 0), set(), None, 0, peers
    for step in range(0, STEPS, every):
        gone = np.flatnonzero(chance.random(peers) < turnover * every * STEP_SECONDS / DAY)
        names[gone], largest = largest + np.arange(len(gone)), largest + len(gone)
        since_waking = (zones + step * STEP_SECONDS / DAY) % 1
        seats = max(fewest_voters(hostile), int((since_waking < awake).sum()))
        seated = names[np.argsort(since_waking)[:seats]]
        changes, voters = changes + (set(seated) != voters), set(seated)
        signers = set(
            chance.choice(
                names[since_waking < awake], min(quorum(seats), (since_waking < awake).sum()), replace=False
            )
        )
        now = {"third": voters, "roll": set(names)}
        for rule, known in trusted.items():
            needed = len(known) // 3 if rule == "third" else tolerated(hostile)
            if len(signers & known) <= needed:
                trusted[rule], hops[rule] = (before or now)[rule], hops[rule] + 1
        before = now
    print("", peers, f"{awake:.0%}", f"{turnover:.0%}", largest, changes, *hops.values(), "", sep=" | ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["state", "sizes", "chain"])
    parser.add_argument("--few-train", action="store_true")
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--peers", type=int, nargs="+", default=[100, 1000, 1800])
    arguments = parser.parse_args()
    for peers in arguments.peers:
        if arguments.what == "state":
            for missing, data in (0, False), (0.05, False), (0.05, True):
                measure_state(peers, missing, data=data)
        elif arguments.what == "sizes":
            measure_sizes(peers, arguments.steps, few_train=arguments.few_train)
        else:
            for awake, turnover in (1, 0.02), (0.6, 0.02), (0.6, 0.2):
                measure_chain(peers, awake, turnover)


if __name__ == "__main__":
    main()
