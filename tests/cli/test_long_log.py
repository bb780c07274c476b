"""A log that grew under a larger limit, or under none, is cut to the present one."""

import json

import pytest

from swarmgrad.node.events import parse_events
from swarmgrad.node.storage.store import file_bytes


@pytest.mark.parametrize("name", ["events.jsonl", "events.jsonl.1"])
def test_a_long_log_sends_no_peer_on_a_break(collective, name):
    collective.found()
    home = collective.folder / "organizer"
    lines = (json.dumps({"event": "old", "number": number, "text": "x" * 999}) for number in range(30_000))
    (home / name).write_text("\n".join(lines) + "\n")
    peer = collective.join("organizer", "--disk-gb", 0.02)
    peer.until(lambda: (peer.events("resumed") and peer.step) or "Taking a break" in peer.output)
    peer.leave()
    assert "Taking a break" not in peer.output and file_bytes(home, "events.*") < 10_000_000
    log = b"".join(path.read_bytes() for path in sorted(home.glob("events.*"), reverse=True))
    kept = [event["number"] for event in parse_events(log) if event["event"] == "old"]
    assert len(kept) > 1000 and kept == list(range(kept[0], 30_000))
