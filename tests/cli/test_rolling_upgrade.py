"""Real peers go over to a release with another rule, one by one, while they train."""

import runpy
from contextlib import closing
from pathlib import Path

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules.revisions import KNOWN

next_release = runpy.run_path(Path(__file__).parents[1] / "promises/checker/release.py")["next_release"]


def test_the_run_goes_on_through_an_upgrade_and_a_laggard_is_told_what_to_install(collective):
    release, advice = next_release(collective.folder / "release"), "install swarmgrad 9.1"
    names = ["organizer", *"abcdef"]
    collective.found(min_peers=7, checkpoint_steps=8, task={"name": "synthetic", "floats": 50_000})
    lines = dict(zip(names[1:], collective.invite(6), strict=True))
    peers = {"organizer": collective.join("organizer", "--archive")}
    peers |= {n: collective.join(n, line, "--address", collective.address()) for n, line in lines.items()}
    lives, laggard = list(peers.values()), peers["f"]
    laggard.advances(10)
    for number, name in enumerate(names[:6]):
        assert not laggard.events("upgrading")
        peers[name].leave() if number % 2 else peers[name].process.kill()
        peers[name].wait()
        lives.append(peer := collective.join(name, PYTHONPATH=release))
        peer.until(lambda peer=peer: peer.events("computed"))
        peers[name] = peer

    assert laggard.wait() == 2 and advice in laggard.output
    with closing(Reader(Home(laggard.home))) as reader:
        state = reader.view().state
        assert reader.history.block(state.height).checkpoint and state.revision == KNOWN + 1
    assert advice in collective.command("join", "--home", laggard.home).stderr
    assert advice in collective.succeed("status", "--home", laggard.home)
    peers["a"].advances(20)
    lives.append(laggard := collective.join("f", PYTHONPATH=release))
    laggard.takes_part().until(lambda: laggard.events("computed"))

    hashes = {}
    for event in (event for peer in lives for event in peer.events("applied")):
        assert hashes.setdefault(event["step"], event["state_hash"]) == event["state_hash"]
    assert not any(peer.events(name) for peer in lives for name in ("convicted", "banned", "diverged"))
    assert "later swarmgrad" in collective.command("verify", peers["organizer"].home).stderr
    collective.environment["PYTHONPATH"] = release
    assert "No fault found" in collective.succeed("verify", peers["organizer"].home)
