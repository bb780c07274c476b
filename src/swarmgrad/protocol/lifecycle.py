"""The life of a peer, in two tables: how far it may trust itself, and whether it is staying.

They are apart because a leaver votes as it did before. `sync.recovery` finds the turns of the first and
`leaving` those of the second. A turn that has no row changes nothing.
"""

from dataclasses import dataclass
from enum import Enum, auto


class Standing(Enum):
    LOST = auto()
    """My disk was lost, damaged or old. I follow the ledger, but neither vote nor am a witness."""
    CLEARED = auto()
    """I am a witness again, and have yet to catch up."""
    ASKING = auto()
    """Others may have saved more than I have."""
    FOLLOWING = auto()
    FENCED = auto()
    """I may have voted at this height in a past life."""
    VOTING = auto()


class Course(Enum):
    STAYING = auto()
    LEAVING = auto()
    """I have given notice, and take part until the run can do without me."""
    RELEASED = auto()
    """I pass my last block on, and data that others are copying."""
    CLOSING = auto()
    """I take no further block, and fetch the aggregates of those that I have."""
    SERVING = auto()
    """The run has ended, and others may lack its model."""
    STOPPED = auto()


class Turn(Enum):
    FORGOTTEN_VOTE = auto()
    """A certificate holds a vote of mine that my disk lacks."""
    ENTERED = auto()
    """A block holds an entry of this start."""
    ANSWERED = auto()
    """I know that nobody was ahead of where I am now."""
    VOUCHED = auto()
    """The same, by my owner's word."""
    SEATED = auto()
    SEATED_IN_DOUBT = auto()
    UNSEATED = auto()
    PAST_THE_FENCE = auto()
    NEXT_HEIGHT = auto()

    NOTICE = auto()
    """A signal, a break, `--steps` or `leave`."""
    UNNEEDED = auto()
    """The same, with nobody to tell."""
    FINISHED = auto()
    DONE = auto()
    """Nothing is left to wait for."""
    OVERDUE = auto()
    """A volunteer must be able to stop."""
    GAVE_UP = auto()
    """On leaving for good."""
    QUIT = auto()
    BANNED = auto()
    REFUSED = auto()
    SECOND_LEDGER = auto()
    HELD_LEDGER = auto()
    TWO_LEDGERS = auto()
    VOTED_ELSEWHERE = auto()
    OUTDATED = auto()
    """The run has gone over to rules that I do not know."""


class Wait(Enum):
    """What keeps a peer from stopping."""

    LINK = auto()
    LEDGER = auto()
    WITNESSES = auto()
    """A liar may have shown me an old ledger."""
    MEMBERSHIP = auto()
    """No block that I have says that I have joined."""
    PAUSE = auto()
    REQUEST = auto()
    """Somebody may still enter my request for a seat."""
    NOTICE = auto()
    SEAT = auto()
    HEIR = auto()
    DATA = auto()
    """Members are still copying shards from me, and I may be the only one who has them."""
    RECEIPTS = auto()
    """Nobody has shown me a copy of some shard that I hold."""
    LAST_STEP = auto()
    HISTORY = auto()
    """No other archive has shown me a copy of some step that my archive holds."""
    PUNCHES = auto()
    """The voters who stay are all behind NAT, and may still reach each other only through me."""
    OWN_DISK = auto()
    QUIET = auto()
    ABSENTEES = auto()
    GAPS = auto()
    """My archive lacks blocks, steps or data."""


@dataclass(frozen=True)
class Owed:
    """What is left undone as a peer stops. It is false if nothing is."""

    step: int | None = None
    """My last step, if too few others are shown to hold it."""
    shards: int = 0
    """How many of mine nobody else is shown to hold."""
    history: tuple[int, ...] = ()
    """The steps of my archive that too few other archives are shown to hold, if my folder may be deleted."""
    lacking_blocks: int = 0
    lacking_steps: tuple[int, ...] = ()
    lacking_shards: int = 0
    """The gaps of my archive, once it has come to the step that it was to reach."""

    def __bool__(self) -> bool:
        return self != Owed()


REJECTIONS = (
    Turn.BANNED,
    Turn.REFUSED,
    Turn.SECOND_LEDGER,
    Turn.HELD_LEDGER,
    Turn.TWO_LEDGERS,
    Turn.VOTED_ELSEWHERE,
    Turn.OUTDATED,
)

STANDINGS = {
    Standing.LOST: {Turn.ENTERED: Standing.CLEARED, Turn.VOUCHED: Standing.FOLLOWING},
    Standing.CLEARED: {Turn.FORGOTTEN_VOTE: Standing.LOST, Turn.ANSWERED: Standing.FOLLOWING},
    Standing.ASKING: {Turn.FORGOTTEN_VOTE: Standing.LOST, Turn.ANSWERED: Standing.FOLLOWING},
    Standing.FOLLOWING: {Turn.SEATED: Standing.VOTING, Turn.SEATED_IN_DOUBT: Standing.FENCED},
    Standing.FENCED: {Turn.PAST_THE_FENCE: Standing.VOTING, Turn.NEXT_HEIGHT: Standing.FOLLOWING},
    Standing.VOTING: {Turn.UNSEATED: Standing.FOLLOWING, Turn.SEATED_IN_DOUBT: Standing.FENCED},
}

COURSES: dict[Course, dict[Turn, Course]] = {
    Course.STAYING: {
        Turn.NOTICE: Course.LEAVING,
        Turn.UNNEEDED: Course.CLOSING,
        Turn.FINISHED: Course.SERVING,
        **dict.fromkeys((Turn.QUIT, *REJECTIONS), Course.STOPPED),
    },
    Course.LEAVING: {
        **dict.fromkeys((Turn.DONE, Turn.OVERDUE), Course.RELEASED),
        **dict.fromkeys((Turn.QUIT, Turn.GAVE_UP, Turn.VOTED_ELSEWHERE, Turn.OUTDATED), Course.STOPPED),
    },
    Course.RELEASED: {Turn.DONE: Course.CLOSING, Turn.OVERDUE: Course.CLOSING, Turn.QUIT: Course.STOPPED},
    Course.CLOSING: dict.fromkeys((Turn.DONE, Turn.OVERDUE, Turn.QUIT), Course.STOPPED),
    Course.SERVING: dict.fromkeys((Turn.DONE, Turn.NOTICE, Turn.UNNEEDED, Turn.QUIT), Course.STOPPED),
    Course.STOPPED: {},
}


class Lifecycle:
    def __init__(self, *, lost: bool) -> None:
        self.standing = Standing.LOST if lost else Standing.ASKING
        self.course = Course.STAYING

    def take(self, turn: Turn) -> None:
        self.standing = STANDINGS[self.standing].get(turn, self.standing)
        self.course = self.course_after(turn)

    def course_after(self, turn: Turn) -> Course:
        return COURSES[self.course].get(turn, self.course)

    @property
    def resumed(self) -> bool:
        return self.standing in (Standing.VOTING, Standing.FOLLOWING, Standing.FENCED)

    @property
    def takes_blocks(self) -> bool:
        return self.course not in (Course.CLOSING, Course.STOPPED)
