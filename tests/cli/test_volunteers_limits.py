"""What a volunteer's machine is spared, and what its owner is told."""

import socket
import subprocess
import sys
import tracemalloc

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from swarmgrad.cli.metrics import exposition
from swarmgrad.cli.preview import costs
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.protocol.types.run import Dataset, decode_run


def test_numpy_is_not_loaded_before_the_threads_are_limited():
    code = "import sys, swarmgrad.cli.join; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


def test_the_preview_of_a_run_with_countless_shards_takes_little_memory(collective):
    collective.found()
    home = Home(collective.folder / "organizer")
    run = replace(home.run(), task=replace(home.run().task, dataset=Dataset(bytes(22), 300_000, 1, 0)))
    tracemalloc.start()
    list(costs(run, home.settings()))
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 5_000_000
    countless = msgpack.decode(run.encode())
    countless["task"]["dataset"]["batches"] = (1 << 32) - 1
    with pytest.raises(UserError, match="shards"):
        decode_run(msgpack.encode(countless))


def test_metrics_carry_no_control_codes(collective):
    collective.found()
    overview = replace(Watcher(Home(collective.folder / "organizer")).look(), name="\x1b[2J")
    assert b"\x1b" not in exposition(overview)


def test_a_peer_whose_port_is_taken_logs_why_it_failed(collective):
    collective.found(address := collective.address())
    host, port = address.split(":")
    with socket.create_server((host, int(port))):
        peer = collective.join("organizer")
        peer.wait()
    assert peer.events("failed")


def test_status_says_why_a_peer_was_not_admitted(collective, cli):
    collective.found()
    (invite,) = collective.invite()
    collective.join("organizer").takes_part()
    collective.join("first", invite).takes_part()
    second = collective.join("second", invite)
    assert second.wait() == 2
    assert "failed (this invitation has been used" in cli("status", second.home)
