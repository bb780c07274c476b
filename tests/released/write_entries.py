"""Writes `entries.xz`: ledgers with many kinds of entries, and what the rules made of them after each block.

Commit 8c65cc67 wrote the stored one. It takes the ledgers in `ledgers.xz`, and those that `record_ledgers`
has left in `LEDGERS` for tests/faults/test_amendments.py and some other files. Of the ledgers that have the
same kinds of entries at the same revision, it keeps the shortest.
"""

import lzma
import os
from contextlib import suppress
from pathlib import Path

from msgspec import msgpack
from swarmgrad.protocol.rules.training import credit
from swarmgrad.protocol.types.statements import Amendment, read

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import batches, roll
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.joining import Application, Presence
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import decode_run

HERE = Path(__file__).parent
FOLLOWED = "Application", "Presence", "Invitations", "Effort", "Amendment", "Consent", "Resumption"


def longest_chain(run, run_id, blocks):
    """Each block with the view after it."""
    chains = {run_id: [(b"", ledger.genesis(decode_run(run), run_id, FakeVerifier()))]}
    for parent, block, *_ in blocks:
        with suppress(Invalid, KeyError):
            chains[digest(block)] = [*chains[parent], (block, ledger.extend(chains[parent][-1][1], block))]
    return max(chains.values(), key=len)[1:]


def kinds(chain):
    for block, view in chain:
        for entry in decode_block(block).entries:
            content = read(entry) if isinstance(entry, Signed) else entry
            match content:
                case Amendment(motion=motion):
                    details = motion.then, motion.at is None, bool(view.state.amendments.paused_at)
                case Presence():
                    details = content.for_good, bool(content.name)
                case Application(invitation=invitation):
                    details = bool(invitation), bool(invitation and invitation.delegation)
                case _:
                    details = ()
            if (name := type(content).__name__) in FOLLOWED:
                yield name, view.state.revision.applied, *details


def answers(view):
    membership, amendments = view.state.membership, view.state.amendments
    return {
        "addresses": [member.address for member in membership.members],
        "names": [membership.names, membership.teams],
        "admitted": view.run.admitted + len(membership.invitations),
        "editions": amendments.editions,
        "paused_at": amendments.paused_at,
        "on_roll": sorted(roll.members(view.state)),
        "invited": roll.expected(view.state) - len(membership.awaited or ()),
        "credit": credit.batches(view.state.training.credit, len(membership.members)).tolist(),
    }


def waiting_batches(chain):
    """The last state in which members still owe batches that were drawn for them, and its unused batches."""
    for _, view in reversed(chain):
        training = view.state.training
        if view.run.task.dataset and (
            training.postponed or any(each.kept or each.left for each in training.lanes)
        ):
            return canonical(view.state), batches.inherited(view.run, batches.unused(view.state))
    return None


if __name__ == "__main__":
    recorded = [msgpack.decode(path.read_bytes()) for path in sorted(Path(os.environ["LEDGERS"]).iterdir())]
    kept, states = {}, []
    for name, run, run_id, blocks in recorded + msgpack.decode(
        lzma.decompress((HERE / "ledgers.xz").read_bytes())
    ):
        chain = longest_chain(run, run_id, blocks)
        states.append(waiting_batches(chain))
        if (key := frozenset(kinds(chain))) and (key not in kept or len(chain) < len(kept[key][-1])):
            kept[key] = name, run, run_id, [(block, answers(view)) for block, view in chain]
    (HERE / "entries.xz").write_bytes(
        lzma.compress(msgpack.encode([list(kept.values()), list(filter(None, states))]))
    )
