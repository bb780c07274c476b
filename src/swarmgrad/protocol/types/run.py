"""The run file: everything that is chosen when a run is founded. Its digest is the run's id."""

import math
from collections.abc import Collection
from typing import Annotated, Any, Literal, NewType, TypeVar

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from swarmgrad.crypto.merkle import ROOT_BYTES, Part
from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import CENTERED_CLIPPING, OptimizerSpec, Precision, TensorSpec

FORMAT = 7
MAX_STEP_BATCHES = 1 << 16
MAX_JOB_BATCHES = 1 << 12
FULL_EFFORT = 8
"""A task can compute some eighths of a batch. A swarm always asks for all of it."""
MAX_LOCAL_STEPS = 4096
LOCAL_STEP_BYTES = 2
HOSTILE_PERCENT = 15
MAX_SOURCES = 16
MAX_SHARDS = 1 << 22
MAX_SHARD_BYTES = 4_000_000
MAX_BATCH_BYTES = 64_000_000
"""Of a member's data for one step, which may be a whole local round's. It may be a larger shard."""
BATCH_NUMBER_BYTES = 6
"""The end of a gradient's seed says which batch of the dataset it reads."""

PeerId = NewType("PeerId", int)
"""A member's place in the ledger's list of members. Never reused."""
MemberId = Annotated[PeerId, Meta(ge=0, le=1 << 20)]
"""One that another peer sends. Guests have negative ids, and no ledger has more members."""
NAMED_PEERS = 12

T = TypeVar("T")
Positive = Annotated[int, Meta(ge=1)]
Count = Annotated[int, Meta(ge=0, le=1 << 47)]
Address = Annotated[str, Meta(max_length=255)]
MAX_NAME = 32
Name = Annotated[str, Meta(max_length=MAX_NAME)]


def name_peers(peers: Collection[int]) -> str:
    """For a sentence that a volunteer reads: "peers 3, 5 and 9 others"."""
    first, others = sorted(peers)[:NAMED_PEERS], len(peers) - NAMED_PEERS
    return f"peer{'s' * (len(peers) > 1)} {', '.join(map(str, first))}" + f" and {others} more" * (others > 0)


class Member(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    bls_key: Annotated[bytes, Meta(min_length=96, max_length=96)]
    bls_proof: Annotated[bytes, Meta(min_length=48, max_length=48)]
    address: Address
    """`host:port`, or empty for a peer that cannot be dialled."""


class Dataset(Struct, frozen=True, forbid_unknown_fields=True):
    """Data that peers stream. Its batches are the leaves of a Merkle tree, and its shards are subtrees."""

    root: Annotated[bytes, Meta(min_length=ROOT_BYTES, max_length=ROOT_BYTES)]
    batches: Annotated[int, Meta(ge=1, lt=1 << 32)]
    batch_bytes: Annotated[int, Meta(ge=1, le=MAX_BATCH_BYTES)]
    shard_level: Annotated[int, Meta(ge=0, le=22)]
    """A shard holds 2 to the power of this many batches."""
    parts: Annotated[int, Meta(ge=1, le=MAX_LOCAL_STEPS)] = 1
    """Data that was cut for rounds of this length has so many parts in a batch. A single step reads one."""

    def __post_init__(self) -> None:
        if self.shards > MAX_SHARDS:
            raise ValueError(f"the data has over {MAX_SHARDS:,} shards")

    @property
    def shards(self) -> int:
        return ((self.batches - 1) >> self.shard_level) + 1

    def shard(self, number: int) -> Part:
        return Part(self.root, self.shard_level, number)

    def batch(self, seed: bytes) -> Part:
        """The batch that a gradient's seed names. Any seed names one."""
        return Part(self.root, 0, int.from_bytes(seed[-BATCH_NUMBER_BYTES:]) % self.batches)


class TaskSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """Enough to build the same task on any machine."""

    name: str
    options: dict[str, Any] = {}
    shards: tuple[bytes, ...] = ()
    """Digests of the files that the task reads. Peers fetch them from each other."""
    code_digest: bytes = b""
    local_steps: Annotated[int, Meta(ge=1, le=MAX_LOCAL_STEPS)] = 1
    """How many steps a peer takes on its own for each batch of a job."""
    local_optimizer: OptimizerSpec | None = None
    """What takes those steps, if there are several. Its schedule counts exchanges."""
    script_optimizer: OptimizerSpec | None = None
    """What a training script asks for, over `decay_steps` steps. It is the default for the run."""
    folder_bytes: Annotated[int, Meta(ge=0)] = 0
    """The disk that such a script's data takes once it is unpacked, beside its shards."""
    validation_steps: Annotated[int, Meta(ge=0)] = 0
    """Every peer measures the held-out loss after each so many steps, beside the times that it chooses."""
    tensors: tuple[TensorSpec, ...] = ()
    """Every tensor of the model, as the founder found it."""
    fixed_shards: Annotated[int, Meta(ge=0)] = 0
    """How many of the last `shards` hold the model's fixed tensors."""
    portable_initial: bool = False
    """Whether every machine can compute the initial parameters, so that nobody stores them."""
    lenient: bool = False
    """Lets a migrated task, which cannot be edited, keep state that a new run would be refused for."""
    arithmetic: Literal["exact", "float64", "plain"] | None = None
    """What makes machines agree on a gradient. In "plain" they must be alike. None lets founding choose."""
    obstacle: str = ""
    """What kept founding from choosing exact arithmetic."""
    dataset: Dataset | None = None
    data_bytes: Annotated[int, Meta(ge=0)] = 0
    """The disk that all the shards take, those of the dataset included. Zero if that is not known."""
    plain_bytes: Annotated[int, Meta(ge=0)] = 0
    """The part that every peer keeps: all but the dataset's, or in a migrated run the model's."""
    keeps_modes: bool = False
    """Whether parts in evaluation mode train in it, and a loader that does not shuffle keeps its batches.

    Neither holds in runs from formats 3 and 4.
    """
    configuration: tuple[tuple[str, bytes], ...] = ()
    """The names and digests of the configuration files that the founder's task read from around its code."""
    variables: tuple[bytes, ...] | None = None
    """Short digests of the names of the environment variables that the founder's task used, if noted."""
    names_read: tuple[bytes, ...] = ()
    """Likewise, of the names of all files that it read, its own caches included."""
    counts_gradients: bool = False
    """Whether the run file left the local rounds' length to `init`, and counted its steps in gradients."""
    needed_files: tuple[str, ...] = ()
    """The paths of the configuration files that its build read, within its code's or its working folder."""
    decides_in_float32: bool | UnsetType = UNSET
    """Whether a widened task compares and truncates as float32 would. Runs founded at revision 1 do not."""
    revised: bool | UnsetType = UNSET
    """Whether it was founded at revision 2, whose smaller batches, averages and experts differ."""
    sorts_listings: bool | UnsetType = UNSET
    """Whether its code finds a folder's files in the order of their names. A successor inherits this."""
    strict: bool | UnsetType = UNSET
    """Whether a custom task follows the rules of new runs, which docs/scripts.md lists.

    Every view of a weight then follows training. A script is also tested against its loop, loses the use of
    its optimizer, and has its rows dealt. A run that keeps its code keeps this value.
    """
    tables: dict[str, str] | UnsetType = UNSET
    """By name, digests of the arrays that it computes outside the model, if unlike machines may join."""
    skips_idle: bool | UnsetType = UNSET
    """If it is set, a script's gradient shows which weights are idle. If it is true, a step skips those."""

    @property
    def has_rounds(self) -> bool:
        return self.local_steps > 1

    @property
    def reads_in_order(self) -> bool:
        """A script's own sampler has shuffled its batches, so the run must not shuffle them again."""
        return bool(self.strict and self.script_optimizer)

    @property
    def batch_tokens(self) -> int | None:
        """For a task on text."""
        batch, context = self.options.get("batch"), self.options.get("context")
        return batch * context if isinstance(batch, int) and isinstance(context, int) else None

    @property
    def batch_bytes(self) -> int:
        """What a member must fetch for each batch of its job."""
        return self.dataset.batch_bytes if self.dataset else 0

    @property
    def disk_bytes(self) -> int:
        return self.data_bytes or len(self.shards) * MAX_SHARD_BYTES

    @property
    def shard_names(self) -> list[bytes]:
        streamed = map(self.dataset.shard, range(self.dataset.shards)) if self.dataset else ()
        return [*self.shards, *(part.name for part in streamed)]

    @property
    def data_shards(self) -> tuple[bytes, ...]:
        return self.shards[: len(self.shards) - self.fixed_shards]

    def has_data_of(self, other: "TaskSpec") -> bool:
        """Whether all its files are the same, held-out ones included."""
        return (self.dataset, self.shards) == (other.dataset, other.shards)

    def has_batches_of(self, other: "TaskSpec") -> bool:
        """Whether it trains on the same data, which then keeps its place in the epoch."""
        return self.dataset == other.dataset and bool(self.dataset or self.data_shards == other.data_shards)

    def is_script_on_files_of(self, other: "TaskSpec") -> bool:
        """A script's dataset only numbers the batches of all its epochs, so its files tell its data."""
        return (
            bool(self.script_optimizer and other.script_optimizer) and self.data_shards == other.data_shards
        )


class Calibration(Struct, frozen=True, forbid_unknown_fields=True):
    """What the founder measured on the task."""

    floats: Positive
    trainable: Positive
    """The first `trainable` floats belong to the optimizer. The rest are model buffers."""
    initial_digest: bytes
    radius: float
    """The first clipping radius, for the whole vector."""
    radius_floor: float
    radius_cap: float
    references: tuple[bytes, ...] = ()
    """Digests of some gradients, or in float64 sketches, against which a newcomer tests its machine."""
    initial_loss: float = math.inf
    """On held-out data. A run whose loss ends far above it has diverged."""
    examples: tuple[Annotated[int, Meta(ge=0)], bytes] = (0, b"")
    """How many of a script's batches a newcomer must make as the founder did, and their digest."""
    small_references: tuple[bytes, ...] = ()
    """Like `references`, for many small batches of a task whose code reads its surroundings."""


class Workload(Struct, frozen=True, forbid_unknown_fields=True):
    """How many batches the run trains on."""

    step_batches: Annotated[int, Meta(ge=1, le=MAX_STEP_BATCHES)] = 1
    """The batches of a full step. A step's sum is always divided by this number."""
    job_batches: Annotated[int, Meta(ge=1, le=MAX_JOB_BATCHES)] = 1
    """A crew can compute so many in one try. `rules.filling` says when it gets more."""
    total_batches: Count = 0
    """The run ends once so many have counted or been left out. If it is 0, the run ends by its steps."""


class Rules(Struct, frozen=True, forbid_unknown_fields=True):
    workload: Workload = Workload()
    slack: Annotated[int, Meta(ge=0, le=64)] = 0
    """How many members a crew can lose and still certify its job."""
    least_signers: Annotated[int, Meta(ge=1, le=64)] = 2
    """The fewest members that must agree on a result, even in a swarm with no room for a liar."""
    admission: Literal["invitation", "open"] = "invitation"
    """An open run publishes a sign-up key, with which anybody can make an invitation."""
    sign_ups_per_day: Positive = 5
    """The most members that an open run admits in a day."""
    min_peers: Positive = 1
    """Training waits until this many members have joined."""
    planned_peers: Positive = 1
    """The roll counts as at least so large from the start. Invitations raise this by themselves."""
    max_invitations: Annotated[int, Meta(ge=0, le=100_000)] = 100
    """The most members that the organizer can ever admit."""
    hostile_percent: Annotated[int, Meta(ge=0, le=HOSTILE_PERCENT)] = HOSTILE_PERCENT
    """The share of the roll that may be hostile. Friends who lower it get a swarm that pauses less."""
    expiry_days: Annotated[float, Meta(ge=0)] = 14
    """So long an absence takes a member, or an unused invitation, off the roll. 0 is never."""
    aggregation: str = CENTERED_CLIPPING
    """The robust rule: a built-in one, or `module:function`."""
    aggregation_digest: bytes = b""
    """Of such a function's source. Founding fills it in."""
    open_ended: bool = False
    """A lab's run. Its peers stop at the last step, but its ledger never ends, so it can go on later."""
    checkpoint_steps: Positive = 32
    mesh_peers: Positive = 100
    """Up to this size every pair of peers is linked. Larger swarms link through relays."""
    sources: Annotated[tuple[PeerId, ...], Meta(min_length=1, max_length=MAX_SOURCES)] = (PeerId(0),)
    """The founders that hold all the data, and never drop any."""
    max_left_out: Count = 0
    """A run that leaves out more failing batches than this is reported as a failure."""


class Remainder(Struct, frozen=True, forbid_unknown_fields=True):
    """The rest of an epoch that a run of an earlier format began, in an order of its own."""

    end: Count
    """The position at which that epoch ends. These batches take the positions just before it."""
    shards: bytes
    """A bitmap of the shards of which no batch has been dealt in it."""
    batches: bytes
    """The numbers of the other batches that are still to count, as `>u4`."""


class Place(Struct, frozen=True, forbid_unknown_fields=True):
    """How far a run has come in its order of batches."""

    next: Count = 0
    returned: tuple[Count, ...] = ()
    """The earlier positions that have neither counted nor been left out."""
    left_out: Count = 0
    first_left_out: tuple[Count, ...] = ()
    remainder: Remainder | None = None


class Origin(Struct, frozen=True, forbid_unknown_fields=True):
    """The earlier run that this one continues. Its members are the founders, under their old numbers."""

    run_id: bytes
    step: Count
    """The first checkpoint holds the parameters and the optimizer's state after this step."""
    ancestors: tuple[tuple[bytes, int], ...] = ()
    """The runs before the earlier one, newest first, each with the last of its steps that was kept."""
    banned: tuple[MemberId, ...] = ()
    former: tuple[MemberId, ...] = ()
    """Members who are off the roll, so that nobody waits for them. They may come back."""
    newcomers: tuple[MemberId, ...] = ()
    """Members who are on the roll, but whom no census had counted."""
    absent: tuple[MemberId, ...] = ()
    """Members of the census who were not there, the latest to leave first."""
    counted: Count = 0
    """The size of the census, with the invited that it had counted."""
    invited: Count = 0
    """How many more members were expected. Their invitations have lapsed, but their places are kept."""
    admitted: Count = 0
    """How many invitations were used in all the earlier runs."""
    names: dict[MemberId, tuple[Name, Name]] = {}
    """With the names of their teams."""
    credit: dict[MemberId, Count] = {}
    convictions: dict[MemberId, Annotated[int, Meta(ge=1, le=1000)]] = {}
    batches: Count = 0
    """How many the earlier runs' steps have counted."""
    data_since: Count = 0
    """The step after which the present data began."""
    place: Place = Place()
    radii: bytes = b""
    """As `numeric.radii.Radii` stores them. If there are none, they begin at the calibration's radius."""
    amends: dict[MemberId, Count] | UnsetType = UNSET
    """The jobs that convicted members have done towards the lapse of a conviction."""

    @property
    def lineage(self) -> dict[bytes, int]:
        """The earlier run and its ancestors."""
        return dict([(self.run_id, self.step), *self.ancestors])


class Run(Struct, frozen=True, forbid_unknown_fields=True):
    format: int
    name: str
    seed: int
    steps: Positive
    task: TaskSpec
    calibration: Calibration
    optimizer: OptimizerSpec
    precision: Precision
    rules: Rules
    checkpoint: bytes
    """The digest of the manifest of the initial parameters."""
    inviter: bytes
    """The key that signs invitations."""
    founders: tuple[Member, ...]
    origin: Origin | None = None
    libraries: dict[str, str] = {}
    """The founder's version of each library that the task used. It is advice, and no peer is held to it."""
    step_seconds: Annotated[float, Meta(ge=0, le=1e12)] = 0
    """How long the organizer expects a step to take, for volunteers to see."""
    nonce: bytes = b""
    """Random, so that a second founding from the same key and file has another id. A migration has none."""
    expected_peers: Annotated[int, Meta(ge=0, le=100_000)] = 0
    """How many the organizer expects to take part. Only forecasts use it."""
    revision: Positive = 1
    """Of the ledger's rules, at its first block."""

    @property
    def versions(self) -> list["Run"]:
        """This, and the run before each of its amendments. The last is the run file."""
        return [self]

    @property
    def founded(self) -> "Run":
        return self.versions[-1]

    def last_step(self, chosen: int | None) -> int:
        """A lab may stop sooner or later than the run file says, but not later than an amendment."""
        if not chosen or chosen == (founded := self.founded.steps):
            return self.steps
        return chosen if self.steps == founded else min(chosen, self.steps)

    def at(self, step: int) -> "Run":
        """With the settings of this step."""
        return self

    @property
    def start(self) -> int:
        """The number of steps that were taken before the ledger's first block."""
        return self.origin.step if self.origin else 0

    @property
    def admitted(self) -> int:
        return self.origin.admitted if self.origin else 0

    @property
    def start_is_prunable(self) -> bool:
        """A successor's first state is a checkpoint like any other, if machines can be tested without it."""
        return self.start > 0 and self.task.portable_initial

    @property
    def data_since(self) -> int:
        """The step after which any file of the data last changed."""
        return self.origin.data_since if self.origin else 0

    @property
    def epochs_since(self) -> int:
        """The step after which the present batches began."""
        return self.data_since

    def keeps_data(self, task: TaskSpec, seed: int) -> bool:
        """Whether a successor with this task and seed goes on from this run's place in the data."""
        return task.is_script_on_files_of(self.task) or (seed == self.seed and task.has_batches_of(self.task))

    def is_source(self, key: bytes) -> bool:
        """Whether the peer with this key keeps all the data."""
        return any(self.founders[peer].key == key for peer in self.rules.sources)

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


class _Versioned(Struct):
    format: int


class _Lineage(Struct):
    run_id: bytes
    step: int
    ancestors: tuple[tuple[bytes, int], ...] = ()


class _Descended(Struct):
    origin: _Lineage | None = None


def _decode(data: bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except msgspec.DecodeError as error:
        raise UserError(f"the run file is damaged ({error}): copy another peer's run.bin") from error


def format_of(data: bytes) -> int:
    return _decode(data, _Versioned).format


def origin_of(data: bytes) -> Origin | None:
    """Only the lineage, of a run of any format."""
    found = _decode(data, _Descended).origin
    return Origin(found.run_id, found.step, found.ancestors) if found else None


def decode_run(data: bytes) -> Run:
    if (found := format_of(data)) != FORMAT:
        advice = "upgrade it" if found > FORMAT else "run `swarmgrad migrate` on its folder"
        raise UserError(f"this run has format {found} and this swarmgrad reads {FORMAT}: {advice}")
    return _decode(data, Run)
