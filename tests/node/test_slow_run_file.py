"""A newcomer waits for a run file that is still coming."""

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.net.transport import Lane
from swarmgrad.node.settings import Contact
from swarmgrad.node.setup import bootstrap
from swarmgrad.protocol.types.net_messages import Give
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import FORMAT

from .loopback import MB, Peer, on_uvloop


@pytest.mark.parametrize("junk", [False, True])
@on_uvloop
async def test_a_run_file_may_outlast_the_patience_but_endless_junk_may_not(monkeypatch, junk):
    monkeypatch.setattr(bootstrap, "PATIENCE_SECONDS", 2.5)
    monkeypatch.setattr(bootstrap, "MAX_RUN_BYTES", MB // 2)
    monkeypatch.setattr(bootstrap, "format_of", lambda _: FORMAT)
    file = Blob.of(bytes(MB // 2))
    server = await Peer(1, file.digest, upload_bytes_per_s=MB / 8).listen()

    def answer(key, *_):
        for blob in [Blob.of(b"j" * file.size)] * 100 if junk else [file]:
            server.transport.send(key, encode(Give()), blob, Lane.BACKGROUND)

    server.received = answer
    fetching = bootstrap.fetch_run(file.digest, [Contact(server.key, server.address)], seconds=2.5)
    if junk:
        with pytest.raises(UserError, match="does not send the run file"):
            await fetching
    else:
        assert await fetching == file.data
