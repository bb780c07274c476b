"""A contact that answers just in time must not hold up a successor's proof."""

import asyncio
import time
from itertools import chain, repeat

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid
from swarmgrad.node.settings import Contact
from swarmgrad.node.succession import caller
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.messages import MAX_STATE_PIECES, Give, Lack

PATIENCE = 0.2
SLOW, OTHER = b"s" * 32, b"o" * 32


def seconds_to_fetch(monkeypatch, attempts, pieces, others_answer=Give(), slow_answer=Give(), given=0):  # noqa: B008
    others_answers = chain([Give()] * given, repeat(others_answer))

    class Contacts:
        def __init__(self, _, __, asker):
            self.asker = asker

        def want(self, keys):
            for key in keys:
                self.asker.link_up(key)

        def send(self, key, _):
            delay, answer = (0.8 * PATIENCE, slow_answer) if key == SLOW else (0, next(others_answers))
            blob = Blob.of(key) if isinstance(answer, Give) else None
            asyncio.get_running_loop().call_later(delay, self.asker.received, key, encode(answer), blob)

    async def fetch():
        asker = caller.Caller(Identity(bytes(32)), b"", [Contact(SLOW, ""), Contact(OTHER, "")], 1)

        async def attempt():
            return {bytes((await asker.get(bytes(32))).data) for _ in range(pieces)}

        for _ in range(attempts):
            assert len(await asker.from_any(attempt)) == 1

    monkeypatch.setattr(caller, "Transport", Contacts)
    monkeypatch.setattr(caller, "PATIENCE_SECONDS", PATIENCE)
    began = time.monotonic()
    asyncio.run(fetch())
    return time.monotonic() - began


@pytest.mark.parametrize(("attempts", "pieces"), [(1, MAX_STATE_PIECES), (32, 1)], ids=["state", "steps"])
def test_a_slow_contact_is_overtaken(monkeypatch, attempts, pieces):
    assert seconds_to_fetch(monkeypatch, attempts, pieces) < 12 * PATIENCE


def test_a_slow_contact_is_heard_out_if_the_others_lack_it(monkeypatch):
    assert seconds_to_fetch(monkeypatch, 2, 4, Lack(bytes(32))) > 6 * PATIENCE


def test_the_search_ends_when_all_lack_it(monkeypatch):
    with pytest.raises(Invalid):
        seconds_to_fetch(monkeypatch, 1, 1, Lack(bytes(32)), Lack(bytes(32)))


def test_an_overtaken_contact_is_asked_again_once_the_quick_one_lacks_the_next_step(monkeypatch):
    assert seconds_to_fetch(monkeypatch, 2, 4, Lack(bytes(32)), given=4) > 6 * PATIENCE
