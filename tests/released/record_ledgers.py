"""Writes `ledgers.xz` from the blocks that a release's own tests make. Commit 00a47b9d wrote the stored one.

In a checkout of the release, with this folder on `PYTHONPATH` and an empty folder in `LEDGERS`:

    pytest -p record_ledgers -m "not real and not slow" tests/protocol tests/faults tests/promises
    pytest -p record_ledgers --pyargs long_days
    python -m record_ledgers

Pytest records every block that a test offers to the rules. The last line offers them again to the unpatched
rules, notes what those say, and keeps the ledgers that reach a branch which no cheaper one has reached.
"""

import lzma
import os
import sys
from multiprocessing import Pool
from pathlib import Path

import pytest
from msgspec import msgpack

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid, UserError
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.protocol.rules import ledger, revisions
from swarmgrad.protocol.types.run import decode_run

MOST_BLOCKS, MOST_BYTES = 1200, 400_000


@pytest.fixture(autouse=True)
def _recorded(request, monkeypatch):
    ledgers, extend = {}, ledger.extend

    def recording(view, data, **options):
        _, blocks = ledgers.setdefault((view.domain.run_id, id(view.run.founded)), (view.run.founded, {}))
        if len(blocks) < MOST_BLOCKS:
            blocks[view.state.tip, bytes(data)] = None
        return extend(view, data, **options)

    monkeypatch.setattr(ledger, "extend", recording)
    yield
    joined = {}
    for (run_id, _), (run, blocks) in ledgers.items():
        joined.setdefault((run_id, run.encode()), {}).update(blocks)
    for (run_id, run), blocks in joined.items():
        data = msgpack.encode((request.node.name, run, run_id, list(blocks)))
        if len(data) <= MOST_BYTES:
            Path(os.environ["LEDGERS"], digest(data).hex()).write_bytes(data)


def _judged(run, run_id, blocks):
    """A block that a test made under patched rules has a wrong seal, and goes with its descendants."""
    views = {run_id: ledger.genesis(decode_run(run), run_id, FakeVerifier())}
    for parent, block in blocks:
        try:
            if parent in views and views[parent].state.revision.number <= revisions.KNOWN:
                views[digest(block)] = ledger.extend(views[parent], block)
                yield parent, block, True
        except ledger.WrongSeal:
            pass
        except Invalid:
            yield parent, block, False


def _traced(path):
    name, run, run_id, blocks = msgpack.decode(path.read_bytes())
    branches = set()

    def enter(frame, *_):
        last, file = 0, frame.f_code.co_filename

        def line(frame, *_):
            nonlocal last
            branches.add((file, last, last := frame.f_lineno))
            return line

        return line if "/protocol/rules/" in file else None

    sys.settrace(enter)
    try:
        return (name, run, run_id, list(_judged(run, run_id, blocks))), branches
    except (Invalid, UserError):
        return None, set()
    finally:
        sys.settrace(None)


if __name__ == "__main__":
    paths = sorted(Path(os.environ["LEDGERS"]).iterdir(), key=lambda path: (path.stat().st_size, path))
    kept, reached = [], set()
    with Pool(6) as pool:
        for record, branches in pool.imap(_traced, paths):
            if branches - reached:
                kept.append(record)
                reached |= branches
    Path(__file__).with_name("ledgers.xz").write_bytes(lzma.compress(msgpack.encode(kept)))
    print(f"{len(kept)} of {len(paths)} ledgers, with {sum(len(each[3]) for each in kept)} blocks")
