"""Revision 1 judges each block as its release did. A block's seal pins the whole state after it."""

import lzma
from pathlib import Path

import pytest
from msgspec import msgpack

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node.compute.bases import decode_state
from swarmgrad.protocol.rules import ledger, revisions
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.run import decode_run

LEDGERS = msgpack.decode(lzma.decompress(Path(__file__).with_name("ledgers.xz").read_bytes()))


@pytest.mark.parametrize("record", LEDGERS, ids=[name.removeprefix("test_") for name, *_ in LEDGERS])
def test_the_released_rules_take_and_refuse_the_same_blocks(record):
    _, run, run_id, blocks = record
    views = {run_id: ledger.genesis(decode_run(run), run_id, FakeVerifier())}
    for parent, block, valid in blocks:
        if valid:
            views[digest(block)] = ledger.extend(views[parent], block)
        else:
            with pytest.raises(Invalid) as refusal:
                ledger.extend(views[parent], block)
            assert not isinstance(refusal.value, ledger.WrongSeal)

    *_, last = views.values()
    upgraded = last.state.draft()
    upgraded.revision.number = revisions.KNOWN
    revisions.begin(last.run, upgraded)
    assert seal_of(decode_state(canonical(upgraded))) == seal_of(upgraded)
