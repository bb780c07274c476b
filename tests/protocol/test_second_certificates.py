"""Members begin on certificates that the ledger has not seen. It may then certify something else."""

import pytest

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.training import jobs
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.training_messages import Input, Part, UpdateProof

from .trainers import Trainers, true_root

STEP = 4


def delay_job(member, seconds):
    def perform(job, usual=member.perform):
        needed, result = usual(job)
        return needed + seconds * (isinstance(job, jobs.ComputeUpdate) and job.job.step == STEP), result

    member.perform = perform


def show(swarm, members, root, signers):
    """Give these members a certificate of the first job, which the ledger never sees."""
    work, number = swarm.current.works[0], swarm.current.number
    proof = UpdateProof(number, 0, root, swarm.shares_of(signers, number, work.name, Result("root", root)))
    hear = swarm.hear
    swarm.hear = lambda sender, view, entries, endorsed: hear(
        sender, view, [entry for entry in entries if getattr(entry, "signed", None) != proof.signed], endorsed
    )
    for member in members:
        swarm.at(swarm.now + 0.05, member.act, member.receive, signers[0], proof, None)


@pytest.mark.parametrize("shown", [12, 9, 6], ids=["to all", "to three crews", "to two crews"])
def test_a_second_certificate_spoils_no_slice_and_sets_no_honest_members_against_each_other(shown):
    """A faulty chip and an attacker certify a false root. The attacker then signs the true one too."""
    swarm = Trainers(12, slack=1).run(steps=2, seconds=60)
    attacker, faulty, healthy = crew = swarm.current.works[0].crew
    chip = swarm.members[faulty]
    chip.update = lambda job, root, usual=chip.update: usual(
        job, derive("flipped", root) if job.job.step == STEP else root
    )
    for slow in attacker, healthy:
        delay_job(swarm.members[slow], 0.8)
    swarm.run(steps=2, seconds=60)
    work, order = swarm.current.works[0], [member for each in swarm.current.crews[::-1] for member in each]
    assert (work.crew, work.job.step) == (crew, STEP)
    false_root = derive("flipped", true_root(work.name))
    show(swarm, [swarm.members[member] for member in order[:shown]], false_root, (attacker, faulty))

    assert swarm.run(steps=3, seconds=60).training.step == STEP + 3
    assert {event.member for event in swarm.events if isinstance(event, Conviction)} <= {faulty}
    assert not any(set(member.ctx.forgers) for member in swarm.members)


def test_no_input_is_kept_for_a_job_that_the_ledger_shows_as_missing():
    """The member may still be adding up a plan with that job, whose slices a later try could certify."""
    swarm = Trainers(12, slack=1).run(steps=2, seconds=60)
    work, member = swarm.current.works[0], swarm.members[swarm.current.crews[1][0]]
    swarm.commit(swarm.tally(work.name, work.crew[:2], Result("missing", b"")))
    member.act(member.follow, swarm.view)
    exchange = member.trainer._attempt._exchange
    junk = Input(swarm.current.number, Part(1, 0), derive("junk"), b"")
    assert not exchange._keep(work.crew[0], junk, Blob(derive("junk input"), b""))
