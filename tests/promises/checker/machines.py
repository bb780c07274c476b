"""Swarms that are spread over machines: what each is made of, and how its parts become one record again."""

import json
import os
import shutil
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from checker.history import read_events
from checker.swarm import Swarm, Table, fault
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader

PIDS = 10**8
"""More than one machine has, so that a machine's index and a process id make one number."""


@dataclass(frozen=True)
class Design:
    """Two honest peers in three are behind NAT, and so are most newcomers. Attackers can be dialled."""

    founders: int
    steps: int
    gradient_seconds: float
    attacks: str
    """Their names, which the attackers take in turn."""
    more: tuple[Table, ...] = ()
    archived: bool = True
    """Every step is then computed again from the archives."""
    task: str = "witness:make"
    punch_odds: float = 0.7
    """The share of the pairs behind NAT that can punch a link."""
    lone_address: bool = False
    """Of the honest peers, only the first can be dialled."""

    @property
    def witnessed(self) -> bool:
        return self.task == Design.task

    @property
    def tables(self) -> list[Table]:
        hostile, names = self.founders * 15 // 100, self.attacks.split()
        # Peer i is on machine i modulo their number, so a plain i % 3 could leave machines with no address.
        honest = range(1, self.founders - hostile)
        hidden = [peer for peer in honest if self.lone_address or (peer + peer // 12) % 3]
        hidden += [
            peer for _, event in self.more if event.get("action") == "join" for peer in event["numbers"]
        ]
        return [
            ("[[peer]]", {"gradient_seconds": self.gradient_seconds}),
            ("[[peer]]", {"numbers": hidden, "nat": True, "punch_odds": self.punch_odds}),
            *(
                ("[[attack]]", {"name": names[n % len(names)], "first_step": 2 + 7 * n % (self.steps - 30)})
                for n in range(hostile)
            ),
            *self.more,
        ]


def _churn(founders: int) -> tuple[Table, ...]:
    return (
        fault("join", 20, 0, founders, founders + 1),
        fault("kill", 30, 0.05, 4),
        fault("leave", 45, 0, 5),
        fault("restart", 60, 0.1, 4),
        fault("join", 90, 0, founders + 2),
        fault("leave", 120, 0, 9),
        ("[[peer]]", {"numbers": [7, 8], "slowdown": 5}),
    )


def _succession(step: int, newcomers: range, later: int, leavers: range) -> tuple[Table, ...]:
    """A crowd joins, a few of it with addresses. Some steps later many founders leave at once."""
    dialable = "[[peer]]", {"numbers": [peer for peer in newcomers if peer % 9 in (0, 4)], "nat": False}
    return fault("join", step, 0, *newcomers), dialable, fault("leave", step + later, 0, *leavers)


DISKS = (
    fault("copy-disk", 12, 0.02, 1, 6),
    fault("lose-disk", 35, 0.01, 2, 3),
    fault("restore-disk", 70, 0.03, 1, 6),
    fault("truncate-disk", 100, 0.05, 10),
    fault("corrupt-disk", 130, 0.02, 11),
    fault("lose-disk", 160, 0.01, 12),
)
LOCAL: Table = "[task]", {"local_steps": 4}
MAPPED: Table = "[[peer]]", {"numbers": [0, 1, 2, 4, 7, 11, 13, 16], "mapped": True}
EVERY_ROLE = (
    "sign-flip bad-slice cry-wolf two-blocks drift two-roots stall silent renege purge withhold "
    "false-history censor lurk selective greedy veto trickle last-moment"
)
DESIGNS = {
    "large": Design(132, 170, 0.3, EVERY_ROLE, _churn(132)),
    "churn": Design(24, 460, 0.15, "sign-flip two-blocks lurk", _churn(24)),
    "disks": Design(
        40, 420, 0.15, "false-history cry-wolf bad-slice stall drift silent", DISKS + _churn(40), False
    ),
    "unpaced": Design(24, 600, 0, "bad-slice two-blocks withhold", punch_odds=0),
    "text": Design(14, 300, 0, "drift bad-slice", _churn(14), task="text"),
    "rounds": Design(24, 300, 0.2, "drift bad-slice cry-wolf", (LOCAL, *_churn(24))),
    "wide": Design(
        24,
        280,
        0.2,
        "false-history drift bad-slice",
        (("[task]", {"floats": 2_200_000}), MAPPED, *DISKS),
        False,
    ),
    "crowd": Design(360, 130, 0.3, EVERY_ROLE, _churn(360), False),
    # From about 40 members on, attackers could fill a crew.
    "crews": Design(
        48, 240, 0.2, "sign-flip bad-slice cry-wolf bide shirk veto", (LOCAL, MAPPED, *_churn(48))
    ),
    "inexact": Design(
        24,
        400,
        0.3,
        "sign-flip bad-slice cry-wolf",
        (("[task]", {"exact": False}), *_churn(24)),
        False,
    ),
    # The one honest relay is away for a while, and the attackers drop what they should pass on.
    "star": Design(
        14,
        460,
        0.15,
        "lurk selective",
        (fault("kill", 8, 0, 0), fault("restart", 8, 85, 0)),
        punch_odds=0,
        lone_address=True,
    ),
    # Here the attackers relay until it has lost its seat, and then vanish.
    "seatless": Design(
        24,
        460,
        0.15,
        "bide",
        (fault("kill", 4, 0, 0), fault("kill", 4, 85, 21, 22, 23), fault("restart", 4, 93, 0)),
        punch_odds=0,
        lone_address=True,
    ),
    "allies": Design(40, 300, 0.2, "bide", _churn(40)),
    # In these three every honest founder leaves, the organizer too.
    "exodus": Design(
        40,
        360,
        0.2,
        "stall two-blocks false-history silent censor drift",
        _succession(15, range(40, 64), 45, range(12, 34)) + _succession(110, range(64, 76), 45, range(12)),
    ),
    "exodus-rounds": Design(
        24, 300, 0.2, "sign-flip stall lurk", (LOCAL, *_succession(30, range(24, 48), 50, range(21)))
    ),
    "heirs": Design(4, 900, 0.05, "", _succession(150, range(4, 12), 150, range(4))),
}


class Gathered(Swarm):
    """The machines' parts of one swarm, copied into a folder such as `swarmgrad local` leaves."""

    workers = os.cpu_count()

    def __init__(self, folder: Path, design: Design, parts: list[Path]) -> None:
        super().__init__(folder)
        self.founders = design.founders
        self.archives = set(range(design.founders)) if design.archived else set()
        self.states.mkdir(parents=True)
        homes = {home: index for index, part in enumerate(parts) for home in part.glob("run/peers/[0-9]*")}
        places = _places(list(homes))
        for home, index in homes.items():
            if home not in places:
                self.crashes.append(f"newcomer {home.name} was never admitted")
                continue
            copy = shutil.copytree(home, self.home(places[home]))
            (copy / "pid").unlink(missing_ok=True)
            (copy / "events.jsonl").write_text(_renumbered(home / "events.jsonl", index))
            if places[home] not in self.attackers and "Traceback" in (home / "output.log").read_text():
                self.crashes.append(f"see {home / 'output.log'}")
        self.witness_file.write_text(
            "".join(_renumbered(p / "witness.jsonl", i) for i, p in enumerate(parts))
        )
        (self.directory / "faults.jsonl").write_text(
            "".join(_renumbered(p / "faults.jsonl", 0) for p in parts)
        )
        for state in (state for part in parts for state in part.glob("states/*")):
            shutil.copy(state, self.states)
        # A launcher never starts a peer again that was told to leave.
        self.down = {peer for _, e in design.more if e.get("action") == "leave" for peer in e["numbers"]}
        self.archives -= self.down


def _height(home: Path) -> int:
    return max(
        (e["height"] for e in read_events(home / "events.jsonl") if e["event"] == "committed"), default=0
    )


def _places(homes: list[Path]) -> dict[Path, int]:
    """Each peer's number in the ledger. Newcomers get theirs in the order that they were admitted."""
    with closing(Reader(Home(max(homes, key=_height)))) as reader:
        places = {member.key: place for place, member in enumerate(reader.view().state.roll.members)}
    keys = {home: Home(home).identity().key for home in homes if (home / "key").exists()}
    return {home: places[key] for home, key in keys.items() if key in places}


def _renumbered(log: Path, machine: int) -> str:
    events = (e | {"pid": machine * PIDS + e["pid"]} if "pid" in e else e for e in read_events(log))
    return "".join(json.dumps(event) + "\n" for event in events)
