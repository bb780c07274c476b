"""From a run's start, the frozen reader makes the same of each block's entries as the rules of 8c65cc67.

`entries.xz` has ledgers from that commit's own tests, with what its rules made of them after each block.
"""

import lzma
from pathlib import Path

import numpy as np
import pytest
from msgspec import msgpack

from swarmgrad.node.formats import dealing
from swarmgrad.node.formats.format6 import seals
from swarmgrad.node.formats.format6.records import Run
from swarmgrad.node.formats.format6.state import State, first_state
from swarmgrad.node.formats.records import convert, decode

LEDGERS, STATES = msgpack.decode(lzma.decompress(Path(__file__).with_name("entries.xz").read_bytes()))
NO_CERTIFICATE = 0, b"", b""


@pytest.mark.parametrize("record", LEDGERS, ids=[name.removeprefix("test_") for name, *_ in LEDGERS])
def test_members_credit_and_amendments_follow_from_the_blocks(record):
    _, run_file, run_id, blocks = record
    run = decode(run_file, Run)
    state, before = first_state(run), seals.first_link(run, run_id)
    for data, said in blocks:
        block, link = seals.unchecked(msgpack.encode((data, None, NO_CERTIFICATE)))
        state.follow(run, before, block, link)
        before, membership, roll = link, state.membership, state.membership.roll(run, link.voters)
        assert [member.address for member in roll.members] == said["addresses"]
        assert ([membership.names, membership.teams], roll.admitted) == (said["names"], said["admitted"])
        assert convert(state.amendments.editions, list) == said["editions"]
        assert state.amendments.paused_at == said["paused_at"]
        if not run.rules.few_train:
            assert np.frombuffer(state.training.credit, "<f8").tolist() == said["credit"]
        # The reader lets nothing expire, and cannot tell an earlier run's invitations from this one's.
        if not (membership.probation or run.source.passes) and state.clock < 86_400:
            on_roll = set(range(len(roll.members))).difference(roll.former, roll.banned)
            assert (sorted(on_roll), roll.invited) == (said["on_roll"], said["invited"])


@pytest.mark.parametrize("number", range(len(STATES)))
def test_batches_that_were_drawn_and_not_used_are_handed_on(number):
    state, unused = STATES[number]
    assert dealing.numbers_in(decode(state, State).training.unused()) == np.frombuffer(unused, ">u4").tolist()
