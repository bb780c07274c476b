"""Real peers on loopback: a closed port, a spent invitation and a copied key."""

import json
import shutil
import socket

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view


def test_a_volunteer_with_a_closed_port_is_told_and_takes_part(collective):
    collective.found()
    organizer = collective.join("organizer")
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed.getsockname()[1]}"
        options = "--address", address, "--listen", collective.address()
        volunteer = collective.join("a", *collective.invite(), *options).takes_part()
        volunteer.until(lambda: f"Nobody can reach this peer at {address}" in volunteer.output)
        volunteer.advances()
    seen = json.loads(collective.succeed("status", organizer.home, "--json"))
    assert seen["dialable"] == 1 and [row["address"] for row in seen["peers"]][1:] == [""]
    assert "1 of the voters can be reached" in collective.succeed("status", organizer.home)


def test_a_spent_invitation_gets_no_block_no_model_and_no_address(collective):
    collective.found()
    organizer, (invitation,), address = (
        collective.join("organizer"),
        collective.invite(),
        collective.address(),
    )
    collective.join("member", invitation, "--address", address).takes_part()
    organizer.until(lambda: address in collective.succeed("status", organizer.home))
    stranger = collective.join("stranger", invitation)
    assert stranger.wait() == 2 and "has been used" in stranger.output
    seen = json.loads(collective.succeed("status", stranger.home, "--json"))
    assert seen["height"] == 0 and not stranger.events("downloading") + stranger.events("applied")
    assert not any(address.encode() in path.read_bytes() for path in stranger.home.rglob("*.*"))


def test_a_copied_folder_is_refused_beside_its_original_and_draws_a_warning_elsewhere(collective):
    collective.found()
    collective.join("organizer")
    (original := collective.join("a", *collective.invite())).advances()  # An earlier copy needs a new line.
    original.process.kill()
    original.wait()
    shutil.copytree(original.home, collective.folder / "copy")
    original = collective.join("a")
    original.until(lambda: original.events("started"))
    copy = collective.join("copy")
    original.until(lambda: copy.events("started") or "must not vote twice" in copy.output)
    assert not copy.events("started") and copy.wait() == 2
    (elsewhere := collective.folder / "elsewhere").mkdir()
    (elsewhere / "sitecustomize.py").write_text(
        "from swarmgrad.node import marks\n"
        "marks._MEMORY, marks._SPARE_MEMORIES = marks.Path(__file__).parent, ()"
    )
    twins = original, collective.join("copy", PYTHONPATH=str(elsewhere))
    twins[0].until(lambda: any("is using this peer's key" in twin.output for twin in twins))


def test_a_paused_run_dials_a_port_that_has_opened_again(collective):
    collective.found(min_peers=4)
    organizer, address, lines = collective.join("organizer"), collective.address(), collective.invite(3)
    relay = collective.join("a", lines[0], "--address", address)
    hidden = [collective.join(name, line) for name, line in zip("bc", lines[1:], strict=True)]
    for peer in relay, *hidden:
        peer.takes_part()
    relay.until(lambda: all(address in (peer.home / "answered").read_text() for peer in hidden))
    relay.process.kill()
    relay.wait()
    relay = collective.join("a", "--address", address, "--listen", collective.address())
    relay.until(lambda: all(address not in collective.succeed("status", p.home, "--json") for p in hidden))
    relay.until(lambda: len(stored_view(Home(relay.home)).voters) == 4)
    relay.advances()
    for peer in organizer, relay:
        peer.process.kill()
        peer.wait()
    relay = collective.join("a", "--address", address)
    relay.until(lambda: len(relay.events("committed")) > 20)
