"""What an overview holds. `status --json` prints exactly this. Digests and keys are hexadecimal."""

from typing import Any, Literal

from msgspec import Struct

from swarmgrad.node.amending.notices import Notice
from swarmgrad.node.usage.record import Usage

FORMAT = 1

Condition = Literal["starting", "waiting", "training", "paused", "finished", "banned", "failed", "stopped"]
Standing = Literal["voting", "probation", "unseated", "away", "gone", "banned"]
IF_ENDED = "If the run has ended meanwhile, ask a member to serve its model with `swarmgrad join --stay`."
"""For a member that finds nobody."""


class Step(Struct, frozen=True):
    """One step, as this peer lived it."""

    step: int
    seconds: float
    phases: dict[str, float]
    paused: bool = False
    """The run stood still during it, so its time says nothing of the pace."""


class Shares(Struct, frozen=True):
    """Of this machine's time in its recent steps. They add up to 1."""

    training: float
    checking: float
    """Repeating others' gradients, for their lines or as a juror."""
    waiting: float
    """All the rest, which includes the exchange and the optimizer."""

    def __str__(self) -> str:
        return f"{self.training:.0%} training, {self.checking:.0%} checking, {self.waiting:.0%} waiting"


class Team(Struct, frozen=True):
    """With all the credit of its present members."""

    name: str
    members: int
    batches: float
    checked: float


class Contribution(Struct, frozen=True):
    """This machine's recent work."""

    used: float
    """The share of it that the swarm used."""
    steps: int
    """How many steps that covers."""
    gradient_seconds: float | None
    advice: str
    """Why the share is low, and what to do. Empty if it is not."""


class Resources(Struct, frozen=True):
    """The peer's process at its last step. The counters start again when it restarts."""

    links: int
    memory_bytes: int
    uploaded_bytes: int
    cpu_seconds: float


class Happening(Struct, frozen=True):
    time: float | None
    """None for what this peer learnt while it caught up, since blocks do not say when they were made."""
    event: str
    peer: int | None
    reason: str
    step: int | None = None


class PeerRow(Struct, frozen=True):
    peer: int
    key: str
    address: str
    """Empty for a peer that cannot be dialled."""
    standing: Standing
    seat: tuple[int, int] | None
    """Its row and column."""
    suspended: dict[str, int]
    """The height at which it regains each role that it has lost."""
    used: float | None
    """The share of recent slices that took its gradient, since it first contributed."""
    audited: int
    """Its recent gradients that their checkers confirmed."""
    batches: float
    """Its batches in all committed steps."""
    name: str = ""
    """Its own choice, so it may be anything and need not be unique."""
    checked: float = 0.0
    """Others' batches that it has repeated for those steps."""
    team: str = ""


class Audits(Struct, frozen=True):
    steps: int
    """How many steps count as recent."""
    passed: int
    """The gradients that were confirmed in those steps."""
    checkers: int
    """The fewest who must repeat each gradient of the next step."""


class Radius(Struct, frozen=True):
    now: float
    floor: float
    cap: float
    recent: list[tuple[int, float]]


class OpenCase(Struct, frozen=True):
    case: str
    charge: str
    accused: tuple[int, ...]
    accuser: int
    opened: int
    jury: int
    """Zero while the case waits in line."""
    votes_needed: int


class Quote(Struct, frozen=True):
    """A signed statement, decoded for reading."""

    kind: str
    signer: int
    digest: str
    signature: str
    fields: dict[str, Any]


class Ban(Struct, frozen=True, kw_only=True):
    peer: int
    height: int
    step: int
    reason: str
    statements: list[Quote]
    """What the peer signed. For a false accusation, that accusation and the statement that it attacked."""
    # The rest is empty for two versions of one message, which needs no trial.
    case: str | None = None
    charge: str | None = None
    accuser: int | None = None
    accused: int | None = None
    exhibits: list[str] = []
    jury: int | None = None
    """No block records a jury's size, so it is unknown if neither the log nor a short replay has it."""
    votes_needed: int | None = None
    signers: list[int] = []


class Overview(Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    name: str
    run_id: str
    ledger_id: str
    """The digest of the block with the first step, or empty before it. Members of one ledger share it."""
    task: str
    about: str
    """What is being trained, in words."""
    floats: int
    libraries: dict[str, str]
    """The founder's versions."""
    batch_tokens: int | None
    """In a whole batch, for a task on text."""
    me: int | None
    contribution: Contribution | None
    time_shares: Shares | None = None
    running: bool
    condition: Condition
    reason: str
    standstill: str = ""
    """Why the run takes no step, if its ledger says so. Anybody may know that."""
    watching: bool = False
    """This peer follows the run without being a member."""
    evaluates: bool = True
    """This peer measures the held-out loss."""
    advice: str = ""
    """What its owner can do about its condition."""
    warnings: list[str] = []
    """Of a second ledger, a certified block that this peer drops, or errors in its own work."""
    time: float
    last_commit_time: float | None

    step: int
    steps: int
    height: int
    loss: float | None
    losses: list[tuple[int, float]]
    """The whole log, thinned to a few hundred points."""
    metrics: dict[str, list[tuple[int, float]]]
    """The task's other figures on held-out data, likewise."""
    step_seconds: float | None
    """The mean of the last few steps without a pause, which `phases` adds up to."""
    seconds_left: float | None
    """By the median step, which a pause does not move."""
    batches_a_second: float | None
    phases: dict[str, float]
    recent_steps: list[Step]
    gradients: float | None
    """In the last step, as a mean over its slices."""
    radius: Radius
    audits: Audits
    resources: Resources | None
    shards: int = 0
    """Those of the present data."""
    shards_held: int = 0
    usage: Usage = Usage()
    """Which batches the run has used and left out. Its failures are those that this peer has met."""

    rows: int
    columns: int
    quorum: int
    roll: int
    """The members that the run counts, awake or not."""
    hostile: int
    """How many hostile members the voters are proof against."""
    fewest_voters: int
    dialable: int
    """The voters that take calls. More than `hostile` are sure to include an honest one."""
    dialable_wanted: int
    """So many give each column of a full grid an honest owner."""
    invitations_left: int
    """How many more members the organizer can admit."""
    peers: list[PeerRow]
    teams: list[Team] = []
    """Those that have given most come first."""
    cases: list[OpenCase]
    bans: list[Ban]
    happenings: list[Happening]
    missing: list[int] = []
    """In a pause, the voters that this peer cannot reach."""
    public: bool = False
    """All that concerns this machine has been left out, and every address."""
    check: str = "swarmgrad verify HOME"
    """The command that tries the bans again. A dashboard names the folder only to its own machine."""
    amendments: list[Notice] = []
    objection: str = ""
    """Why this peer does not consent to the last of them."""
    revision: int = 1
    """Of the rules."""
    upgrade: str = ""
    """What is known of later rules, in a sentence."""
