"""How a run goes over to a later release's rules, which `State.revision` numbers.

To change a rule, raise `KNOWN`, and let the rule ask `State.follows`. If the state itself must change, add a
function to `UPGRADES`. Until then seals must stay as the last release makes them, so a new field is
`msgspec.UNSET`, and no record or message may have a new form. A revision cannot change the bytes of a
gradient, a batch or the optimizer's step: those go by `Run.revision`, at which the run was founded.
"""

from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from swarmgrad.protocol.rules.membership import census
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import Knowledge, Revision, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.run import Run
from swarmgrad.protocol.types.statements import Release

KNOWN = 2
"""The latest that this release can follow."""


def _pardon_the_acquitted(run: Run, state: State) -> None:
    """Revision 1 left them their terms. In float64 those stay, since liars were acquitted too."""
    trials = state.trials
    if run.task.arithmetic != "float64" and (terms := trials.suspensions.get("author")):
        kept = trials.marks.keys() | {case.accused[0] for case in trials.cases.values() if case.refuted}
        trials.suspensions["author"] = {peer: term for peer, term in terms.items() if peer in kept}
        trials.vetoed = {peer: term for peer, term in trials.vetoed.items() if peer in kept}


def _to_revision_2(run: Run, state: State) -> None:
    """Gives the state's new fields their first values."""
    census.begin(run, state)
    _pardon_the_acquitted(run, state)
    state.trials.notices = {}
    state.training.postponed, state.training.setbacks = {}, {}
    state.training.left_out_by = {}
    pledges = state.training.pledges
    state.training.pledges = replace(pledges, account=pledges.account.narrowed())


UPGRADES: dict[int, Callable[[Run, State], None]] = {2: _to_revision_2}
"""By revision, what its first block does before anything else. A run founded at it begins with the same."""


def declare(view: View, state: State, signed: Signed, release: Release) -> None:
    peer, revision = signed.signer, state.revision
    last = revision.known.get(peer, Knowledge(revision.number, "", 0))
    require(peer in view.grid.voters and release.revision != last.revision, "no news of a voter's rules")
    require(last.height < release.height == state.height, "stale news of a voter's rules")
    view.check_signed(signed)
    revision.known[peer] = Knowledge(release.revision, release.version, state.height)


def voters_needed(view: View) -> int:
    """A quorum even if the hostile have lied. Near the floor they could then forbid every upgrade.

    So fewer do, unless an organizer on the roll lacks the later rules. It could pause the run in any case.
    """
    state, revision = view.state, view.state.revision
    behind = (
        p
        for p in roll.members(state)
        if p not in revision.known or revision.known[p].revision <= revision.number
    )
    wary = state.follows(2) and any(state.membership.members[p].key == view.run.inviter for p in behind)
    return max(
        view.quorum, min(view.quorum + view.hostile, len(view.grid.voters) - view.hostile * (not wary))
    )


def review(view: View, state: State) -> None:
    """Call at each base. Rules that enough voters know at two in a row begin after the second."""
    revision, needed = state.revision, voters_needed(view)
    claims = sorted(said.revision for peer, said in revision.known.items() if peer in view.grid.voters)
    common = claims[-needed] if len(claims) >= needed else 0
    revision.number = max(revision.number, min(revision.coming, common))
    revision.coming = common if common > revision.number else 0


def require_known(state: State) -> None:
    require(state.revision.number <= KNOWN, "the run has gone over to the rules of a later swarmgrad")


def begin(run: Run, state: State) -> None:
    """Call first for each draft, and for the first state, before it has a layout or its inheritance."""
    revision = state.revision
    while revision.applied < min(revision.number, KNOWN):
        revision.applied += 1
        if upgrade := UPGRADES.get(revision.applied):
            upgrade(run, state)


def what_to_install(revision: Revision) -> str:
    """Members say which versions they run, and the commonest is named. Nobody says where to get it."""
    number = revision.coming or revision.number
    versions = Counter(
        said.version for said in revision.known.values() if said.revision >= number and said.version
    )
    named = "".join(f"swarmgrad {version} or " for version, _ in versions.most_common(1))
    return f"install {named}a later release, which knows revision {number} of the rules"
