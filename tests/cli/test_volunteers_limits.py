"""What a volunteer's machine is spared, and what its owner is told."""

import socket
import subprocess
import sys
import tracemalloc

import pytest
from msgspec.structs import replace

from swarmgrad.cli.metrics import exposition
from swarmgrad.cli.preview import costs
from swarmgrad.node.home import Home
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.protocol.types.run import Dataset


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the command's options import NumPy")
def test_numpy_is_not_loaded_before_the_threads_are_limited():
    code = "import sys, swarmgrad.cli.join; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@known("it names every shard")
def test_the_preview_of_a_run_with_countless_shards_takes_little_memory(collective):
    collective.found()
    home = Home(collective.folder / "organizer")
    run = replace(home.run(), task=replace(home.run().task, dataset=Dataset(bytes(22), 300_000, 1, 0)))
    tracemalloc.start()
    list(costs(run, home.settings()))
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 5_000_000


@known("labels are passed on as they are")
def test_metrics_carry_no_control_codes(collective):
    collective.found()
    overview = replace(Watcher(Home(collective.folder / "organizer")).look(), name="\x1b[2J")
    assert b"\x1b" not in exposition(overview)


@known("only a crash is logged")
def test_a_peer_whose_port_is_taken_logs_why_it_failed(collective):
    collective.found(address := collective.address())
    host, port = address.split(":")
    with socket.create_server((host, int(port))):
        peer = collective.join("organizer")
        peer.wait()
    assert peer.events("failed")
