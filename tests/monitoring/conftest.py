"""A simulated run with three bans, written out as a peer's folder."""

import json
import socket
import threading
from contextlib import closing
from dataclasses import dataclass, replace

import pytest

from swarmgrad.cli import dashboard
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator import simulation as simulator
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import SNAPSHOT
from swarmgrad.node.home import Home
from swarmgrad.node.storage.store import Store

NAME = '<img src=x onerror="document.title=1">\x1b[2J\x9b"} 1\nforged 1\\ \u202e' + "wide" * 60
ADDRESS = "<script>alert(1)</script>\x1b]0;x\x07\nPeer 0 was banned"
ATTACKS = {17: "sign-flip", 18: "sign-flip", 19: "bad-slice"}


@dataclass
class Recording:
    simulation: Simulation
    name = NAME
    address = ADDRESS

    @property
    def state(self):
        return self.simulation.hosts[0].peer.ctx.view.state

    @property
    def events(self):
        notes = self.simulation.notes
        return [{"event": n.event, **n.fields, "time": time} for time, host, n in notes if host == 0]

    def write(self, home, height=None):
        """Make `home` what peer 0 had on disk at `height`."""
        source, height = self.simulation.hosts[0].store, height or self.state.height
        with closing(Store(home.path)) as store:
            store.truncate(height + 1)
            store.append_many(1, source.records(1, height))
            store.put(SNAPSHOT, source.get(SNAPSHOT))
            for base in bases.heights(source):
                bases.save(store, bases.state_at(source, base))
        home.save_run(self.simulation.run.encode())
        lines = []
        for event in self.events:
            if event["event"] == "committed" and event["height"] > height:
                break
            lines.append(json.dumps(event, separators=(",", ":")))
            if event["event"] == "applied":
                loss = {"event": "loss", "step": event["step"], "loss": 100 / event["step"], "time": 0}
                lines.append(json.dumps(loss, separators=(",", ":")))
        home.events_file.write_text("".join(f"{line}\n" for line in lines))
        return home


@pytest.fixture(scope="session")
def recording():
    profiles = [Profile(0.01, dialable=number != 3) for number in range(20)]
    for number, attack in ATTACKS.items():
        profiles[number].parts = parts_for(attack, first_step=2, settings={}, allies=[number])
    charter, address = simulator.Charter, simulator.Host.address.fget
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            simulator, "Charter", lambda *given, **more: replace(charter(*given, **more), name=NAME)
        )
        hostile = property(lambda host: ADDRESS if host.number == 1 else address(host))
        patch.setattr(simulator.Host, "address", hostile)
        recording = Recording(simulation := Simulation(profiles, seed=1, steps=1000, true_id=True))
        assert simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) == 40, 60)
    assert recording.state.roll.banned.keys() == set(ATTACKS)
    assert simulation.hosts[0].store.height() == recording.state.height
    return recording


@pytest.fixture
def home(recording, tmp_path, monkeypatch):
    monkeypatch.setattr(Home, "identity", lambda _: recording.simulation.hosts[0].identity)
    return recording.write(Home(tmp_path / "home"))


@pytest.fixture
def serve(monkeypatch):
    monkeypatch.setattr(dashboard, "FRESH_SECONDS", -1)
    servers = []

    def start(home, **options):
        servers.append(server := dashboard._Server(home, socket.create_server(("127.0.0.1", 0)), **options))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        return dashboard._url(server.socket)

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()
