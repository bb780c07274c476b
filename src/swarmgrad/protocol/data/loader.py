"""Getting training data before the model needs it: the batches of my jobs, and the shards that I keep."""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise

from swarmgrad.crypto import draws, merkle
from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.core_jobs import CHUNK_BYTES, LayOut, ListData, ReadBlobs, Shelve
from swarmgrad.protocol.data import holders
from swarmgrad.protocol.data.custody import Custody
from swarmgrad.protocol.effects import Obtained
from swarmgrad.protocol.lifecycle import Standing
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.rules import demand, evidence
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.types.run import Dataset, PeerId, TaskSpec

DIAL_SECONDS = 1.0
"""Data that my links have not brought by then is worth dialling its other holders for."""
GUESSES = 3
"""I then also dial so many members at random, since the ledger does not say who keeps an archive."""
REPORT_SECONDS = 5.0
STOCK_PULLS, STOCK_SECONDS = 3, 120.0
"""How many shards I fetch ahead at once, and how long one may keep the others waiting."""
FULL_SECONDS, LONGEST_FULL_SECONDS = 2.0, 3600.0
"""A disk that had no room for a shard counts as full for so long, and for twice as long each further time."""
SPARE_SHARE = 0.75
"""Of my room, the most for a shard's third copy. The rest takes what others hand over as they leave."""
ROOMY_COPIES = 4
"""Where the keepers have room for so many, I rely on no fewer than two of them, since one may be hostile."""


@dataclass(eq=False)
class _Order:
    scope: Scope
    holders: list[PeerId]
    needed: bool = False
    """The task is blocked on it, or my copy has gone bad."""
    late: bool = False
    givers: set[PeerId] = field(default_factory=set)


@dataclass(eq=False)
class _Load:
    """The batches of one job, which stay in memory for as long as its scope is open."""

    scope: Scope
    names: list[bytes]
    then: Callable[[], None]
    lacking: set[bytes] = field(default_factory=set)


class Loader:
    def __init__(self, ctx: Core, fetcher: Fetcher, relink: Callable[[], None]) -> None:
        """`relink` is called when `links` may have changed."""
        self._ctx, self._fetcher, self._relink = ctx, fetcher, relink
        self._held: set[bytes] | None = None
        self._loads: list[_Load] = []
        self._ahead = ctx.forever.child()
        """The scope in which I fetch the batches of my next job."""
        self._foreseen: tuple[int, ...] | None = None
        """That job's batches."""
        self._works: dict[bytes, Work] = {}
        """The jobs whose shares could convict in the next block, by their names."""
        self.custody = Custody(ctx, fetcher, self._stock)
        self._orders: dict[bytes, _Order] = {}
        self._sampling: Scope | None = None
        """It is open while an amendment with new data is pending."""
        self._helpers: list[PeerId] = []
        """The last few peers that gave me what I had not expected them to have."""
        self._quiet_until = 0.0
        self._in_doubt = False
        """I have lost blocks, and hold data that they may have brought. It must not make way for older."""
        self._stocking: set[bytes] = set()
        """The shards that have left the queue and not yet come."""
        self._sought: set[PeerId] = set()
        """Those who may hold the shards that I cannot leave yet."""
        self.gained_at = 0.0
        """When a shard that I keep last came."""
        self._amendment: tuple[int, bytes, bool] | None = None
        self._needed: dict[bytes, None] | None = None
        self._known: dict[bytes, None] | None = None
        self._plan_afresh()
        self._follow_amendments()

    def _follow_amendments(self) -> None:
        """An archive fetches new data once its amendment has passed, so that the organizer may go."""
        ctx, record = self._ctx, self._ctx.view.state.amendments
        name, has_passed = (record.pending.name, record.pending.passed) if record.pending else (b"", False)
        if (news := (record.changed_at, name, has_passed)) != self._amendment:
            self._amendment, self._coming = news, holders.coming(ctx.view)
            self._needed = self._known = None
            self._early = set(self._coming.shard_names if ctx.options.archive and has_passed else ())
            self._queue += sorted(self._early)

    def _plan_afresh(self) -> None:
        self._task = task = self._ctx.view.run.task
        self._places = {digest: place for place, digest in enumerate(task.shards)}
        self._shards = len(task.shards) + (task.dataset.shards if task.dataset else 0)
        self._room = self._ctx.data_share
        self._ring: holders.Ring | None = None
        self._spares: frozenset[bytes] = frozenset()
        """The shards that I keep: all of them, or my share if they do not all fit."""
        self._queue: deque[bytes] = deque()
        """Those of them that I have yet to fetch."""
        self._adopted: dict[bytes, PeerId] = {}
        """Further shards, each with the leaver who has found no other keeper for it."""
        self._amendment = None
        self._since = self._ctx.view.run.data_since
        versions = self._ctx.view.run.versions if self._ctx.options.archive and self._room == 1 else []
        replaced = (old.task for new, old in pairwise(versions) if not old.task.has_data_of(new.task))
        self._earlier = {name for each in replaced for name in each.shard_names}
        """The shards that only earlier data had. An archive fetches them last, as they may be gone."""
        if self._earlier:
            self._earlier.difference_update(task.shard_names)
        self._backlog = deque(sorted(self._earlier))
        self.custody.shown.clear()
        self._full_until, self._full_seconds = 0.0, FULL_SECONDS
        whole = task.disk_bytes - (plain := task.plain_bytes if task.dataset else 0)
        share = max(0.0, (self._room * task.disk_bytes - plain) / whole) if self._room < 1 else 1
        self._slots = int(share * (task.dataset.shards if task.dataset else self._shards))
        """How many shards fit, beside the files that every peer of a run with a dataset keeps."""

    def start(self) -> None:
        lost = self._ctx.life.standing in (Standing.LOST, Standing.CLEARED)

        def listed(names: set[bytes]) -> None:
            self._held = names
            self._in_doubt = lost and not all(map(self._is_known, names))
            self.review()
            self._relink()

        if self._shards:
            self._plan_spares()
            self._ctx.forever.run(ListData(self._spares, self._task, trim=not lost), listed)

    def list_held(self, then: Callable[[set[bytes]], None]) -> None:
        """All the files on my disk. One that I could not read may still be a last copy."""
        self._ctx.forever.run(ListData(self._spares, self._task, trim=False), then)

    @property
    def needed(self) -> dict[bytes, None]:
        """It is listed only once somebody leaves, since there may be millions of shards."""
        if self._needed is None:
            self._needed = holders.needed(self._ctx.view)
        return self._needed

    @property
    def known(self) -> dict[bytes, None]:
        """Those, and in an archive the shards of replaced data."""
        if self._known is None:
            self._known = self.needed | dict.fromkeys(sorted(self._earlier)) if self._earlier else self.needed
        return self._known

    @property
    def lacking(self) -> int:
        """How many of the shards that I keep are not on my disk."""
        return len(self._spares.difference(self._held or ()))

    def relies_on(self, peer: PeerId, name: bytes) -> bool:
        """Whether I may delete my copy of a shard, on the strength of that member's."""
        return name not in self._spares and peer in self.custody.shown.get(name, ())

    def seek(self, names: Sequence[bytes]) -> None:
        """Keep links to those who should hold these shards."""
        sources = self._ctx.view.rules.sources if names else ()
        if (sought := set(sources).union(*map(self.keepers_of, names))) != self._sought:
            self._sought = sought
            self._relink()

    def keepers_of(self, name: bytes) -> list[PeerId]:
        number = self._number_of(name)
        return [] if number is None else holders.ring(self._ctx.view).keepers(number, self._shards)

    def adopt(self, name: bytes, giver: PeerId) -> None:
        """Keep a leaver's shard if there is room. One that may return fills no disks that cannot hold all."""
        ctx = self._ctx
        is_worth_it = ctx.view.has_left(giver) or (giver in ctx.view.membership.away and self._keepers_hold)
        # Room is set aside for the files that cannot give way.
        is_taken = is_worth_it if self._can_give_way(name) else name in self._places
        if is_taken and not ctx.membership.leaving:
            if name not in self._adopted:
                self._queue.append(name)
            self._adopted[name] = giver
            self._stock()

    def _is_known(self, name: bytes) -> bool:
        return bool(self._dataset_with(merkle.part_named(name))) or name in self._places

    def links(self) -> set[PeerId]:
        """A peer that streams keeps its links to the sources, since a dial would delay each job."""
        late = {peer for order in self._orders.values() if order.late for peer in order.holders}
        standing = *self._ctx.view.run.rules.sources, *self._helpers
        fetching = self._orders or self._room < 1 or (self._sampling and self._sampling.open)
        peers = late.union(self.custody.asked, self._sought, standing if fetching else ())
        # While my ledger is behind, a giver may be a guest to me, and then I know no address for it.
        return {peer for peer in peers if peer >= 0}

    def load(self, work: Work, scope: Scope, then: Callable[[], None]) -> None:
        """Get the batches of my job into memory, and then those of the job that is likely to follow it.

        While the crews keep changing, my guesses would only waste the line. So I fetch ahead only after a
        guess that came true.
        """
        ctx, ahead, view = self._ctx, self._ahead, self._ctx.view
        was_foreseen = self._foreseen in (None, work.job.batches)
        following = demand.next_work(view, ctx.me)
        self._ahead, self._foreseen = ctx.forever.child(), following.job.batches if following else None

        def loaded() -> None:
            then()
            if following and was_foreseen and view.run is ctx.view.run:
                pace_ms = view.state.training.current.pace_ms if view.state.training.current else 0
                self.gather(following, self._ahead, lambda: None, len(work.job.batches) * pace_ms / 2000)

        self.gather(work, scope, loaded)
        ahead.close()

    def gather(self, work: Work, scope: Scope, then: Callable[[], None], spare_seconds: float = 0) -> None:
        """With time to spare, one mate gets each batch from its holders, and the others ask that mate."""
        ctx, crew = self._ctx, work.crew
        if not (names := demand.batches_of(ctx.view.run, work.job)):
            return then()
        fetchers = {name: crew[(work.job.step + place) % len(crew)] for place, name in enumerate(names)}

        def laid_out(lacking: list[bytes]) -> None:
            load.lacking = set(lacking)
            for name in lacking:
                if not spare_seconds or fetchers[name] == ctx.me:
                    self._order(name, last=crew)
                    self._fetcher.hurry(name)
                else:
                    self._order(name, first=[fetchers[name]], last=crew, delay=spare_seconds)
            if not lacking:
                then()

        self._loads.append(load := _Load(scope, names, then))
        return scope.run(LayOut(list(fetchers), self._in_use()), laid_out)

    def _in_use(self) -> frozenset[bytes]:
        self._loads = [load for load in self._loads if load.scope.open]
        return frozenset(name for load in self._loads for name in load.names)

    def missing(self, scope: Scope) -> list[int]:
        """The places of the batches that the job of this scope still waits for."""
        loads = (load for load in self._loads if load.scope is scope)
        return [place for load in loads for place, name in enumerate(load.names) if name in load.lacking]

    def is_unobtainable(self, scope: Scope) -> bool:
        """Whether I have asked all my links for one of them in vain, or some while the sources are down."""
        names = [name for load in self._loads if load.scope is scope for name in load.lacking]
        is_outage = bool(sources := self._ctx.view.rules.sources) and self._ctx.down.issuperset(sources)
        fetcher = self._fetcher
        return any(fetcher.sweeps(name) or (is_outage and fetcher.is_refused(name)) for name in names)

    def _dataset_with(self, part: merkle.Part | None) -> Dataset | None:
        """Of any version of the run, since a trial may need earlier data."""
        known = (*(run.task.dataset for run in self._ctx.view.run.versions), self._coming.dataset)
        return next((each for each in known if each and part and each.root == part.root), None)

    def sample(self, task: TaskSpec, scope: Scope, then: Callable[[], None]) -> None:
        """Fetch a random piece of proposed data, only to see that it can be had."""
        ctx, dataset, part = self._ctx, task.dataset, None
        names = sorted(set(task.shards).difference(ctx.view.run.task.shards))
        if dataset and dataset != ctx.view.run.task.dataset:
            names = [(part := dataset.batch(ctx.random.randbytes(8))).name]
        if not names or ctx.options.identity.key == ctx.view.run.inviter:
            return then()
        self._sampling = scope
        sizes = range(1 + (merkle.MAX_OVERHEAD + task.batch_bytes if part else CHUNK_BYTES))
        sources = [peer for peer in ctx.view.run.rules.sources if peer != ctx.me]
        self._fetcher.get(
            ctx.random.choice(names), sizes, scope, lambda _: then(), sources, ranked=True, part=part
        )
        return scope.after(0, self._relink)

    def need(self, name: bytes) -> None:
        """The host has found this missing or damaged."""
        if self._held is not None:
            self._held.discard(file := self._file_of(name))
            self._queue.appendleft(file)
        self._order(name).needed = True

    def keep_evidence(self) -> None:
        """Call after each block. `swarmgrad verify` needs the batches behind a ban, long after their use."""
        view = self._ctx.view
        works = {work.name: work for each in evidence.open_tries(view.state) for work in each.works}
        known, self._works = self._works | works, works
        for event in view.events if self._room < 1 else ():
            if isinstance(event, Conviction) and event.banned and event.job in known:
                for name in demand.batches_of(view.run, known[event.job].job):
                    self._order(name).needed = True

    def review(self) -> None:
        """Call after each commit."""
        if self._held is None:
            return
        run = self._ctx.view.run
        same_data = self._since == run.data_since and self._task.has_data_of(run.task)
        if not same_data or self._room != self._ctx.data_share:
            self._plan_afresh()
        self._follow_amendments()
        self._adopted = {name: giver for name, giver in self._adopted.items() if giver in self._ctx.links}
        if self._in_doubt and self._ctx.life.resumed:
            self._in_doubt = False
            self.start()
        self.custody.review()
        self._plan_spares()
        in_use = self._in_use()
        for name, order in list(self._orders.items()):
            if not (order.needed or name in in_use or (name in self._stocking and self._is_wanted(name))):
                self._cancel(name)
                self._stocking.discard(name)
        self._stock()

    @property
    def _keepers_hold(self) -> bool:
        """Whether the data fits on their disks, if those are like mine. If not, it needs its sources."""
        return self._ring is not None and self._ring.copies(self._room) >= 1

    def _is_wanted(self, name: bytes) -> bool:
        return any(name in names for names in (self._spares, self._earlier, self._early, self._adopted))

    def _plan_spares(self) -> None:
        """Spare copies let the data outlive its sources."""
        ctx, first = self._ctx, self._ring is None
        if not first and self._room == 1:
            return
        before, self._ring = self._ring, holders.ring(ctx.view)
        if self._ring is not before:
            numbers = range(self._shards) if self._room == 1 else self._to_keep(self._ring, before)
            kept_before, self._spares = self._spares, frozenset(map(self._name_of, numbers))
            self._queue += ctx.random.sample(
                sorted(self._spares - kept_before), len(self._spares - kept_before)
            )

    def _to_keep(self, ring: holders.Ring, before: holders.Ring | None) -> list[int]:
        """Where three copies do not fit, a shard's third keeper gives way first, and then its second."""
        me, common = self._ctx.me, len(self._task.shards) if self._task.dataset else 0
        kept = ring.kept_by(me, self._shards) if self._keepers_hold else []
        ranks = {number: len(ring.before(me, number, self._shards)) for number in kept if number >= common}
        foremost = sum(rank < 2 for rank in ranks.values())
        count = max(int(SPARE_SHARE * self._slots), min(self._slots, foremost))

        def precedence(number: int) -> tuple[int, bool, float]:
            """A full first keeper keeps what it has, so a second favours what is new to the first."""
            rank, lot = ranks[number], draws.fraction(derive("shard", number))
            if not rank:
                return rank, self._name_of(number) not in (self._held or ()), lot
            first = ring.keepers(number, self._shards)[:1]
            return rank, before is None or before.keepers(number, self._shards)[:1] == first, -lot

        return [number for number in kept if number < common] + sorted(ranks, key=precedence)[:count]

    def _stock(self) -> None:
        def give_way(name: bytes) -> None:
            self._stocking.discard(name)
            (self._backlog if name in self._earlier else self._queue).append(name)
            self._stock()

        while (self._queue or self._backlog) and len(self._stocking) < STOCK_PULLS and not self._in_doubt:
            name = (self._queue or self._backlog).popleft()
            if name in (self._held or ()) or name in self._stocking or not self._is_wanted(name):
                continue
            if self._has_room():
                self._stocking.add(name)
                giver = [self._adopted[name]] if name in self._adopted else []
                self._order(name, first=giver, bulk=True).scope.after(STOCK_SECONDS, partial(give_way, name))
            elif name in self._spares or self.custody.present(self._ctx.view.run.rules.sources):
                self._queue.appendleft(name)
                return self._seek_room()
        return None

    def _has_room(self) -> bool:
        """For one more shard than are on their way."""
        if self._ctx.now >= self._full_until:
            return True
        surplus = (self._held or set()).intersection(self.custody.shown) - self._spares
        return len(surplus) > len(self._stocking)

    def _seek_room(self) -> None:
        """Find out whether a shard that I do not want is held elsewhere."""
        ctx = self._ctx
        if self.custody.busy:
            return
        unwanted = (self._held or set()).difference(self._spares, self.custody.shown)
        for name in ctx.random.sample(sorted(unwanted), len(unwanted)):
            if not self._can_give_way(name) or (number := self._number_of(name)) is None:
                continue
            ring = holders.ring(ctx.view)
            keepers = ring.before(ctx.me, number, self._shards)
            enough = 2 if ring.copies(self._room) >= ROOMY_COPIES else 1
            self.custody.inquire(name, self._sizes(name), keepers, enough)
            if not ctx.links.issuperset(self.custody.asked):
                ctx.forever.after(0, self._relink)
            return

    def _can_give_way(self, name: bytes) -> bool:
        """Whether it is a shard of the present data, and none that every peer keeps."""
        if dataset := self._task.dataset:
            part = merkle.part_named(name)
            return part is not None and part == dataset.shard(part.number)
        return name in self._places

    def _sizes(self, name: bytes) -> range:
        dataset = self._dataset_with(part := merkle.part_named(name))
        most = merkle.MAX_OVERHEAD + (dataset.batch_bytes << part.level) if dataset and part else CHUNK_BYTES
        return range(most + 1)

    def _order(
        self,
        name: bytes,
        *,
        first: Sequence[PeerId] = (),
        last: Sequence[PeerId] = (),
        delay: float = 0,
        bulk: bool = False,
    ) -> _Order:
        """`first` and `last` are asked before and after those who should hold it."""
        if name in self._orders:
            return self._orders[name]
        ctx = self._ctx
        order = self._orders[name] = _Order(ctx.forever.child(), self._holders(name, first, last))
        expected = order.holders.copy()

        def dial() -> None:
            others = sorted(peer for peer in ctx.view.voters if ctx.view.membership.members[peer].address)
            guesses = ctx.random.sample(others, min(len(others), GUESSES * order.late))
            order.holders[:] = dict.fromkeys(
                peer for peer in (*expected, *self._helpers, *guesses) if peer != ctx.me
            )
            order.late = True
            order.scope.after(REPORT_SECONDS, dial)
            self._relink()

        def arrived(blob: Blob) -> None:
            for peer in order.givers - set(expected).difference(self._helpers):
                self._helpers = list(dict.fromkeys([peer, *self._helpers]))[:GUESSES]
            self._arrived(order, blob)

        order.scope.after(delay + DIAL_SECONDS, dial)
        order.scope.after(delay + REPORT_SECONDS, partial(self._report, name))
        if not ctx.links.issuperset(ctx.view.run.rules.sources):
            order.scope.after(0, self._relink)
        self._fetcher.get(
            name,
            self._sizes(name),
            order.scope,
            arrived,
            order.holders,
            delay=delay,
            bulk=bulk,
            givers=order.givers,
            ranked=True,
            part=merkle.part_named(name),
        )
        return order

    def _report(self, name: bytes) -> None:
        """Tell the volunteer of a long wait, once for all the orders that share it."""
        ctx, order = self._ctx, self._orders[name]
        order.scope.after(REPORT_SECONDS, partial(self._report, name))
        order.scope.run(ReadBlobs([name]), partial(self._looked_at_home, name))
        if ctx.now >= self._quiet_until and (name in self._places or order.needed or name in self._in_use()):
            self._quiet_until = ctx.now + REPORT_SECONDS
            if name in self._places:
                held = len(self._places.keys() & (self._held or set()))
                ctx.note("stocking", held=held, shards=len(self._places))
            else:
                online, file = len(ctx.links & set(order.holders)), self._file_of(name).hex()
                reason = f"shards/{file} is missing or damaged here, and {online} who may hold it are linked"
                ctx.note("awaiting_data", holders=order.holders, online=online, reason=reason)

    def _looked_at_home(self, name: bytes, found: list[Blob | None]) -> None:
        """If what no peer sends is on my own disk, somebody has put files back, and so I list them again."""
        if blob := found[0]:
            self._arrived(self._orders[name], Blob(name, blob.data))
            self.start()

    def _holders(self, name: bytes, first: Sequence[PeerId], last: Sequence[PeerId]) -> list[PeerId]:
        """In the order of asking. Those who probably have a copy go first, to spare the sources."""
        ctx, keepers = self._ctx, self.keepers_of(name)
        sources = ctx.random.sample(ctx.view.run.rules.sources, len(ctx.view.run.rules.sources))
        likely = ctx.some_links(2) if self._room == 1 else keepers if self._keepers_hold else []
        ranked = dict.fromkeys([*first, *likely, *sources, *self._helpers, *keepers, *last])
        return [peer for peer in ranked if peer != ctx.me]

    def _arrived(self, order: _Order, blob: Blob) -> None:
        ctx, name = self._ctx, blob.digest

        def shelved(dropped: list[bytes]) -> None:
            if self._held is not None:
                self.gained_at = ctx.now if name in self._spares else self.gained_at
                self._held.add(name)
                self._held.difference_update(dropped)
            for gone in dropped:
                self.custody.shown.pop(gone, None)
            if name in dropped and name in self._stocking:
                self._found_full(name)
            self._queue += (gone for gone in dropped if gone in self._spares and gone != name)
            for load in [load for load in self._loads if load.scope.open and name in load.lacking]:
                load.lacking.remove(name)
                if not load.lacking:
                    load.then()
            if order.needed:
                ctx.effects.append(Obtained(blob))
            self._stocking.discard(name)
            self._stock()

        self._cancel(name)
        if self._can_give_way(name):
            self.custody.note(name, order.givers.intersection(ctx.view.run.rules.sources))
        shown = frozenset(self.custody.shown if self._room < 1 else ())
        job = Shelve(blob, order.needed, self._spares, shown, self._in_use(), self._task)
        ctx.forever.run(job, shelved)

    def _found_full(self, name: bytes) -> None:
        self._queue.appendleft(name)
        if self._ctx.now >= self._full_until:
            self._full_until = self._ctx.now + self._full_seconds
            self._full_seconds = min(2 * self._full_seconds, LONGEST_FULL_SECONDS)

    def _cancel(self, name: bytes) -> None:
        self._orders.pop(name).scope.close()

    def _file_of(self, name: bytes) -> bytes:
        dataset = self._dataset_with(part := merkle.part_named(name))
        return part.within(dataset.shard_level).name if part and dataset else name

    def _number_of(self, name: bytes) -> int | None:
        """A place among all shards: the task's files, and then those of its dataset."""
        part = merkle.part_named(self._file_of(name))
        current = part and self._dataset_with(part) == self._task.dataset
        return len(self._task.shards) + part.number if part and current else self._places.get(name)

    def _name_of(self, number: int) -> bytes:
        files, dataset = self._task.shards, self._task.dataset
        return dataset.shard(number - len(files)).name if dataset and number >= len(files) else files[number]
