"""The real training code of many members, on modelled links and beside a ledger that never fails.

Gradients are only sizes and digests here. The leader's real pool decides what goes into each block and when.
"""

import heapq
import itertools
import random
from collections import Counter
from functools import partial
from types import SimpleNamespace

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol import effects, petitions
from swarmgrad.protocol.consensus.pool import Pool
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import ModelState, SaveBlobs
from swarmgrad.protocol.forgers import Forgers
from swarmgrad.protocol.options import Options
from swarmgrad.protocol.rules import clock
from swarmgrad.protocol.training import jobs
from swarmgrad.protocol.training.trainer import Trainer

from .bench import Bench

DELAY_SECONDS = 0.04
BLOCK_SECONDS = 8 * DELAY_SECONDS
FETCH_BYTES_PER_SECOND = 2e6
"""A member that lacks slices of a committed step gets them at this rate, outside the modelled links."""
ZEROS = memoryview(bytes(20_000_000))


def true_root(job):
    return derive("true root", job)


class Member:
    """An honest member. Attackers override `sends` and `perform`."""

    def __init__(self, swarm, me):
        self.swarm, self.me = swarm, me
        self.batch_seconds, self.bytes_per_second, self.is_up = 0.2, 5e6, True
        self.sent_bytes, self.uplink_free, self.queues_free, self.disk = 0, 0.0, Counter(), {}
        self.start()

    def start(self):
        """As after a crash, nothing is left of the try."""
        swarm, view = self.swarm, self.swarm.view
        secret = derive("secret", self.me, int(swarm.now * 1000))
        options = Options(swarm.identities[self.me], secret, "", 0, revision=1)
        self.ctx = Core(options, view)
        self.ctx.me, self.ctx.links = self.me, set(range(len(swarm.identities))) - {self.me}
        self.trainer, self.is_up = Trainer(self.ctx, self, view), True
        self.model_step, self._is_dirty, self._wake_at = view.step, False, None
        self.act(self.follow, view)

    # What training asks of its host.

    def changed(self):
        self._is_dirty = True

    @property
    def loader(self):
        return self

    def load(self, work, scope, then):
        self._lacking = [at for at, batch in enumerate(work.job.batches) if batch in self.swarm.missing]
        if not self._lacking:
            then()

    def gather(self, work, scope, then):
        if set(work.job.batches).isdisjoint(self.swarm.missing):
            then()

    def missing(self, scope):
        return self._lacking

    is_unobtainable = missing

    @property
    def leader(self):
        return self.swarm.leader

    # The host.

    def act(self, action, *arguments, ctx=None):
        if not self.is_up or ctx not in (None, self.ctx):
            return
        ctx, swarm = self.ctx, self.swarm
        ctx.now = swarm.now
        action(*arguments)
        while ctx.loopback or (ctx.timers and ctx.timers[0][0] <= ctx.now):
            if ctx.loopback:
                self.trainer.on_message(self.me, *ctx.loopback.popleft())
            elif (timer := heapq.heappop(ctx.timers))[2].open:
                timer[3]()
        while ctx.effects:
            self._carry_out(ctx.effects.pop(0))
        if ctx.timers and (self._wake_at is None or not swarm.now < self._wake_at <= ctx.timers[0][0]):
            self._wake_at = ctx.timers[0][0]
            swarm.at(self._wake_at, self.act, lambda: None)
        if self._is_dirty:
            self._is_dirty = False
            self._tell_leader()

    def _carry_out(self, effect):
        swarm = self.swarm
        assert not isinstance(effect, effects.Mishap), effect.fields["traceback"]
        if isinstance(effect, effects.Send):
            for to in effect.to:
                if sent := self.sends(to, effect.message, effect.blob):
                    swarm.messages[type(effect.message).__name__] += 1
                    leaves = swarm.now
                    if blob := sent[1]:
                        self.sent_bytes += blob.size
                        leaves = self.uplink_free = (
                            max(leaves, self.uplink_free) + blob.size / self.bytes_per_second
                        )
                    receiver = swarm.members[to]
                    swarm.at(leaves + DELAY_SECONDS, receiver.act, receiver.receive, self.me, *sent)
        elif isinstance(effect, effects.Perform) and (outcome := self.perform(effect.job)):
            queue, (seconds, result) = effect.job.queue, outcome
            self.queues_free[queue] = max(swarm.now, self.queues_free[queue]) + seconds
            swarm.at(self.queues_free[queue], partial(self.act, ctx=self.ctx), effect.then, result)

    def sends(self, to, message, blob):
        return message, blob

    def receive(self, sender, message, blob):
        try:
            self.trainer.on_message(sender, message, blob)
        except Invalid:
            assert sender in self.swarm.hostile

    def perform(self, job):
        """The seconds that a job takes, and its result. None if it never ends."""
        match job:
            case jobs.TimeBatch():
                return self.batch_seconds, self.batch_seconds
            case jobs.ComputeUpdate():
                failing = [at for at, batch in enumerate(job.job.batches) if batch in self.swarm.failing]
                result = (
                    jobs.TaskFailed(failing, "a bad row")
                    if failing
                    else self.update(job, true_root(job.name))
                )
                return len(job.job.batches) * self.batch_seconds * (1 + job.twice), result
            case jobs.PrepareStep():
                return 0.05, derive("state", job.work.number)
            case jobs.OpenInput():
                return 0.001, job.blob.digest == derive("input", job.root, job.column)
            case jobs.ComputeSlice():
                wanted = [derive("input", update.root, job.column) for update in job.plan.updates]
                assert [blob.digest for blob in job.inputs] == wanted, "an input of no certified update"
                return 0.02, self.blob(true_root(job.name), job.plan.columns)
            case SaveBlobs():
                self.disk[job.number] = {blob.digest for blob in job.blobs}
                return 0.01, None

    def blob(self, name, columns):
        return Blob(name, ZEROS[: self.swarm.view.codec(columns).size("input")])

    def update(self, job, root):
        inputs = [self.blob(derive("input", root, column), job.columns) for column in range(job.columns)]
        return jobs.Computed(root, inputs, [b""] * job.columns)

    def follow(self, view):
        is_new_step, self.ctx.view = view.step > self.ctx.view.step, view
        if is_new_step:
            roots = view.state.training.last_step.roots
            lacking = sum(not self.ctx.blobs.held(root) for root in roots) * self.blob(b"", len(roots)).size
            seconds = 0.05 + lacking / FETCH_BYTES_PER_SECOND
            self.swarm.at(self.swarm.now + seconds, partial(self.act, ctx=self.ctx), self._apply, view.step)
        self._apply(self.model_step)

    def _apply(self, step):
        self.model_step = max(self.model_step, step)
        model = ModelState(
            self.model_step, derive("state", self.model_step), derive("checkpoint", self.model_step)
        )
        self.trainer.follow(self.ctx.view, model)

    def _tell_leader(self):
        swarm, state, entries = self.swarm, self.ctx.view.state, self.trainer.entries()
        if state.workers.ready.get(self.me, 0) != self.trainer.batch_ms:
            entries.append(swarm.announcement(self.me, state.height, batch_ms=self.trainer.batch_ms))
        swarm.at(
            swarm.now + DELAY_SECONDS, swarm.hear, self.me, self.ctx.view, entries, self.trainer.petitions()
        )


class Trainers(Bench):
    def __init__(self, members, attacker=None, *, seed=0, floats=2_000_000, **rules):
        super().__init__(members, seed=seed, floats=floats, **rules)
        self.random, self.now, self._events, self._order = random.Random(seed), 0.0, [], itertools.count()
        self.hostile = set(self.random.sample(range(members), members * 15 // 100 if attacker else 0))
        self.missing, self.failing, self.messages, self.step_times, self.counted = (
            (),
            (),
            Counter(),
            [],
            Counter(),
        )
        self._ticked_at, self._is_deciding = 0.0, False
        self.members = [(attacker if me in self.hostile else Member)(self, me) for me in range(members)]
        self._new_pool()

    @property
    def up(self):
        return [member.me for member in self.members if member.is_up]

    @property
    def leader(self):
        return next(m for m in map(self.view.leader, itertools.count()) if self.members[m].is_up)

    def at(self, time, action, *arguments):
        heapq.heappush(self._events, (time, next(self._order), action, arguments))

    def run(self, *, steps, seconds):
        last_step, end = self.training.step + steps, self.now + seconds
        while self._events and self._events[0][0] <= end and self.training.step < last_step:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
        self.now = end if self.training.step < last_step else self.now
        return self

    def restart(self, member):
        self.members[member].start()
        for other in self.members:
            other.act(other.trainer.link_changed, member)

    def _new_pool(self):
        self._pool = Pool(SimpleNamespace(view=self.view, forgers=Forgers(), now=0), self.view)
        self.at(max(self.now, self._ticked_at + clock.MIN_TICK_SECONDS), self._propose, self.view)

    def hear(self, sender, view, entries, endorsed):
        if view is not self.view or self._is_deciding:
            return
        for entry in entries:
            self._pool.add(entry)
        for petition in endorsed:
            message = petitions.message_of(self.domain, petition)
            self._pool.add_petition(petition)
            self._pool.add_share(sender, message, self.identities[sender].bls_sign(message))
        if self._pool.is_urgent:
            self._propose(view)

    def _propose(self, view):
        if view is self.view and not self._is_deciding:
            self._is_deciding = True
            self.at(self.now + BLOCK_SECONDS, self._decide, self._pool.candidates())

    def _decide(self, entries):
        if len(self.view.voters.intersection(self.up)) < self.view.quorum:
            return self.at(self.now + 1, self._decide, entries)
        seconds = int(self.now - self._ticked_at)
        seconds = seconds if seconds >= clock.MIN_TICK_SECONDS else 0
        self._ticked_at += seconds
        step, round = (
            self.training.step,
            next(r for r in itertools.count() if self.view.leader(r) == self.leader),
        )
        self.commit(*entries, seconds=seconds, round=round, voters=self.up, strict=False)
        if self.training.step > step:
            self._check_step()
        self._is_deciding = False
        self._new_pool()
        for member in self.members:
            self.at(self.now + self.random.uniform(0, DELAY_SECONDS), member.act, member.follow, self.view)
        return None

    def _check_step(self):
        plan, record, run_id = self.training.previous.plan, self.training.last_step, self.domain.run_id
        assert all(update.root == true_root(update.job.name(run_id)) for update in plan.updates)
        assert record.roots == tuple(map(true_root, plan.slice_names(run_id)))
        honest = self.state.last_voters - self.hostile
        holders = [m for m in honest if self.members[m].disk.get(record.number) == set(record.roots)]
        assert 2 * len(holders) > len(honest), "most honest voters do not hold the step"
        self.counted.update(plan.batches)
        assert len(self.counted) == self.counted.total()
        self.step_times.append(self.now)
