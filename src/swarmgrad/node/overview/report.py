"""What an overview holds. `status --json` prints exactly this. Digests and keys are hexadecimal."""

from typing import Literal

from msgspec import Struct

from swarmgrad.node.amending.notices import Notice
from swarmgrad.node.usage import Usage

FORMAT = 2

Condition = Literal["starting", "waiting", "training", "paused", "finished", "banned", "failed", "stopped"]
Standing = Literal["voting", "joining", "away", "gone", "banned"]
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
    waiting: float
    """All the rest, which includes the exchange and the optimizer."""

    def __str__(self) -> str:
        return f"{self.training:.0%} training, {self.waiting:.0%} exchanging and waiting"


class Team(Struct, frozen=True):
    """With all the credit of its present members."""

    name: str
    members: int
    batches: int


class Contribution(Struct, frozen=True):
    """This machine's recent work."""

    used: float
    """The share of its recent jobs that a step has used, with its signature."""
    steps: int
    """In how many of the recent steps it had a job."""
    batch_seconds: float | None
    advice: str
    """Why the share is low, and what to do. Empty if it is not."""


class Resources(Struct, frozen=True):
    """The peer's process at its last step. The counters start again when it restarts."""

    links: int
    memory_bytes: int
    uploaded_bytes: int
    cpu_seconds: float
    radius: float | None = None
    """The clipping radius for the whole vector."""


class Happening(Struct, frozen=True):
    time: float | None
    """None for what this peer learnt while it caught up, since blocks do not say when they were made."""
    event: str
    peer: int | None
    reason: str
    step: int | None = None


class PeerRow(Struct, frozen=True, kw_only=True):
    peer: int
    key: str
    address: str
    """Empty for a peer that cannot be dialled."""
    standing: Standing
    crew: int | None
    """Its crew in the present step, counting from 1."""
    suspended: bool
    """It has signed a wrong result, and may not train for a while."""
    batch_seconds: float | None
    """What it says that it needs for a batch. It is None if it does not offer to train."""
    jobs: int
    """In how many of the recent steps it had a job."""
    used: float | None
    """The share of those jobs that a step has used, with its signature."""
    batches: int
    """Its credit: the batches of all such jobs, in the whole run."""
    name: str
    """Its own choice, so it may be anything and need not be unique."""
    team: str


class Crews(Struct, frozen=True, kw_only=True):
    """All members of a crew compute the same batches, and must get the same result."""

    count: int
    smallest: int
    largest: int
    full_step: int
    """The batches of a full step."""
    last_step: int | None
    """Those that counted in the last step."""
    counted_share: float | None
    """Of a full step, as the mean of the last few steps."""
    recent_shares: list[tuple[int, float]]
    failed_tries: int
    """The attempts at the next step that have failed."""


class Ban(Struct, frozen=True, kw_only=True):
    peer: int
    height: int
    step: int
    reason: str
    job: str
    wrong_result: str
    right_result: str
    """The one that enough other members have signed. It is empty if the ban is too old to be replayed."""
    signers: list[int]
    """The members whose signatures on the wrong result add up to `signature`."""
    signature: str


class Overview(Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    name: str
    run_id: str
    checkpoint: tuple[int, str]
    """The step and the digest of the last checkpoint. Members of one ledger have the same."""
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
    idle: str = ""
    """Why this member is in no crew, although the run is training."""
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
    """The last step. A run by epochs takes more if some of its steps are not full."""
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
    crews: Crews
    resources: Resources | None
    shards: int = 0
    """Those of the present data, and of a pending amendment's."""
    shards_held: int = 0
    """Those that this folder holds, and that have been read and found sound."""
    shards_unchecked: int = 0
    """Further ones that it holds, which there was no time to read."""
    usage: Usage = Usage()
    """Which batches the run has used and left out."""

    quorum: int
    roll: int
    """The members that the run counts, awake or not."""
    hostile: int
    """How many hostile members the voters are proof against."""
    fewest_voters: int
    dialable: int
    """The voters that take calls. More than `hostile` are sure to include an honest one."""
    invitations_left: int
    """How many more members the organizer can admit."""
    peers: list[PeerRow]
    teams: list[Team] = []
    """Those that have given most come first."""
    bans: list[Ban]
    happenings: list[Happening]
    missing: list[int] = []
    """In a pause, the members that the run waits for."""
    public: bool = False
    """All that concerns this machine has been left out, and every address."""
    check: str = "swarmgrad verify HOME"
    """The command that checks the bans. A dashboard names the folder only to its own machine."""
    amendments: list[Notice] = []
    objection: str = ""
    """Why this peer does not consent to the last of them."""
    revision: int = 1
    """Of the rules."""
    upgrade: str = ""
    """What is known of later rules, in a sentence."""
