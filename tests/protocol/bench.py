"""A ledger of format 7 with its members' keys, on which a test signs entries and commits blocks by hand."""

from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.rules import invariants, ledger, steps
from swarmgrad.protocol.rules.revisions import KNOWN
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certificate, Commit, Phase
from swarmgrad.protocol.types.entries import (
    Announcement,
    Model,
    Presence,
    Profile,
    Result,
    Shares,
    Slice,
    Step,
    Sum,
    Tally,
    TimeUp,
)
from swarmgrad.protocol.types.joining import Invitation
from swarmgrad.protocol.types.run import FORMAT, Calibration, Rules, Run, TaskSpec, Workload
from swarmgrad.protocol.types.signing import member_of


def true_result(job):
    return Result("root", derive("true root", job))


def wrong_result(job, variant=0):
    return Result("root", derive("wrong root", job, variant))


class Bench:
    def __init__(
        self,
        founders,
        *,
        seed=0,
        steps=10**6,
        floats=100_000,
        keys=(FakeIdentity, FakeVerifier),
        task=None,
        revision=KNOWN,
        **rules,
    ):
        self.seed, self.identity_type, self.verifier = seed, keys[0], keys[1]()
        self.identities = [self.identity("member", number) for number in range(founders)]
        rules.setdefault("workload", Workload(step_batches=founders, job_batches=2 * founders))
        run = Run(
            format=FORMAT,
            name="test",
            seed=seed,
            steps=steps,
            task=task or TaskSpec("synthetic"),
            calibration=Calibration(floats, floats, bytes(32), 1.0, 0.1, 10.0),
            optimizer=OptimizerSpec(),
            precision=Precision(),
            rules=Rules(**rules),
            checkpoint=bytes(32),
            inviter=self.identities[0].key,
            founders=tuple(member_of(identity, "") for identity in self.identities),
            revision=revision,
        )
        # Every draw follows from the run's id, so a new revision of the rules must not change that.
        run_id = digest(replace(run, revision=1).encode())
        self.first_view = self.view = ledger.genesis(run, run_id, self.verifier)
        self.commits, self.events = [], []

    def identity(self, *name):
        return self.identity_type(derive(name[0], self.seed, *name[1:]))

    @property
    def state(self):
        return self.view.state

    @property
    def training(self):
        return self.state.training

    @property
    def current(self):
        return self.training.current

    @property
    def domain(self):
        return self.view.domain

    def sum(self, signers, message):
        signatures = [self.identities[signer].bls_sign(message) for signer in signers]
        return Sum(bitmap.pack(signers), self.verifier.bls_combine(signatures))

    def shares_of(self, signers, number, job, result):
        signature = self.sum(signers, self.domain.share(number, job, result)).signature
        return Shares(tuple(sorted(signers)), signature)

    def announcement(self, member, height=None, **fields):
        height, profile = self.state.height if height is None else height, Profile(**fields)
        signature = self.identities[member].sign(self.domain.announcement(member, height, profile))
        return Announcement(member, height, profile, signature)

    def presence(self, members):
        return Presence(self.state.clock, self.sum(members, self.domain.heard(self.state.clock)))

    def tally(self, job, signers, result=None, number=None):
        result, number = result or true_result(job), number or self.current.number
        return Tally(number, job, result, self.shares_of(signers, number, job, result))

    def time_up(self, phase, signers=None):
        number = self.current.number
        return TimeUp(
            phase, number, self.sum(signers or self.view.voters, self.domain.time_up(phase, number))
        )

    def model(self):
        step = self.training.step
        checkpoint = derive("checkpoint", step) if steps.checkpoint_is_due(self.view.run, step) else None
        return Model(step, derive("state", step), checkpoint)

    def step(self, signers=None, holders=None, result_of=true_result, model=None):
        """Each column is signed by its crew, or else all columns by `signers`."""
        current, model, slices = self.current, model or self.model(), []
        for name, crew in zip(current.plan.slice_names(self.domain.run_id), current.crews, strict=False):
            result = result_of(name)
            signed = self.shares_of(signers or crew, current.number, name, result)
            slices.append(Slice(result.value, signed))
        message = self.domain.stored(current.number, [each.root for each in slices], model)
        return Step(current.number, tuple(slices), model, self.sum(holders or self.view.voters, message))

    def application(self, issued, delegation=None, signer=None):
        """Returns a newcomer's identity with its application. `admit` commits it."""
        identity, key = self.identity("newcomer", issued), self.identity("invitation", issued)
        grant = (signer or self.identities[0]).sign(self.domain.grant(key.key, issued))
        use = key.sign(self.domain.use(member_of(identity, "")))
        invitation = Invitation(key.key, grant, use, issued, delegation)
        return identity, self.domain.application_with(identity, "", invitation, self.state.height)

    def admit(self, numbers, **options):
        identities, applications = zip(*(self.application(n, **options) for n in numbers), strict=True)
        self.identities += identities
        self.commit(*applications)

    def commit(self, *entries, seconds=0, round=0, voters=None, strict=True):
        """Make a block and commit it. If it is `strict`, every entry must be valid."""
        view, parent = self.view, self.commits[-1].certificate if self.commits else None
        data = ledger.build(view, round, parent, seconds, entries)
        if strict and len(decode_block(data).entries) < len(entries):
            draft = view.draft(round)
            for entry in entries:
                ledger.enter(draft, entry)
            raise AssertionError("an entry was left out")
        message = self.domain.vote(view.height, round, Phase.PRECOMMIT, digest(data))
        votes = self.sum(view.voters & set(view.voters if voters is None else voters), message)
        self.commits.append(Commit(data, Certificate(round, votes.signers, votes.signature)))
        self.view = ledger.accept(view, self.commits[-1])
        invariants.require_sound(self.state)
        self.events += self.view.events
        return decode_block(data)

    def begin(self, batch_ms=1000):
        """Everybody gets ready, and any call is answered."""
        self.commit(*(self.announcement(m, batch_ms=batch_ms) for m in range(len(self.identities))))
        if self.state.rings.call:
            self.calm_step()
        return self

    def certify_all(self, but=()):
        return [self.tally(work.name, work.crew) for work in self.current.works if work not in but]

    def calm_step(self):
        if self.state.rings.call and all(work.is_trial for work in self.current.works):
            self.commit(*self.certify_all())
        self.commit(*self.certify_all())
        self.commit(self.step())

    def close(self, phase="jobs"):
        """Let the deadline pass, and make blocks until that phase has closed."""
        subject = self.current.number, phase
        while (
            self.current and (self.current.number, self.current.phase) == subject and not self.current.closing
        ):
            self.commit(self.time_up(self.current.deadline))
        while self.current and (self.current.number, self.current.phase) == subject:
            self.commit()
