"""A step's work outlasts blocks without a step."""

from collections import Counter

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.height import Height
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.types.messages import Piece
from swarmgrad.protocol.types.statements import Input, Tile

MOMENTS = ("gradient", "inputs", "tiles", "plan")


@pytest.fixture
def interrupting(monkeypatch):
    """Leaders put an interlude after each part of an exchange, before they go on with it."""
    review, acceptable = Leader.review, Height._acceptable

    def interrupt(leader):
        stage = leader._stage
        done = stage.view.height - stage.height
        if done >= len(MOMENTS) or stage.leader != stage.ctx.me or leader._proposed >= stage.round:
            review(leader)
        elif MOMENTS[done] in stage.marks or ("tiles" in stage.marks and MOMENTS[done] != "plan"):
            leader._propose(None, (), interlude=True)
        elif MOMENTS[done] == "plan" and leader._planned < stage.round:
            leader._plan()

    monkeypatch.setattr(Leader, "review", interrupt)
    monkeypatch.setattr(Height, "_acceptable", lambda own, new: new.block.interlude or acceptable(own, new))


@pytest.mark.parametrize(("peers", "local_steps"), [(20, 1), (20, 8)])
def test_an_exchange_goes_on_undisturbed_across_interludes(interrupting, peers, local_steps):
    swarm = WatchedSwarm(peers, options={"floats": 300, "local_steps": local_steps})
    inputs, tiles, pieces = swarm.sent(Input), swarm.sent(Tile), swarm.sent(Piece)
    swarm.advance(4, swarm.hosts)
    blocks = swarm.checker.blocks[: 4 * (len(MOMENTS) + 1)]
    assert [block.interlude for block in blocks] == 4 * [*[True] * len(MOMENTS), False]
    assert blocks[-1].step == 4
    uploads = Counter((host.number, given.step, given.column) for host, send, given in inputs if send.blob)
    uploads.update((piece.word.signer, piece.height, piece.column, *send.to) for _, send, piece in pieces)
    assert max(uploads.values()) == 1
    made = {tile for _, _, tile in tiles}
    assert len(made) == len({(tile.step, tile.row, tile.column) for tile in made})
