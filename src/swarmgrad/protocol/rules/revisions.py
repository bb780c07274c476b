"""How a run goes over to the rules of a later release, while its members upgrade one by one.

To change a rule, raise `KNOWN`, and let the rule ask for `State.revision`.
"""

from collections import Counter

from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules import roll
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import Run

KNOWN = 2
"""The latest revision that this release can follow."""


def require_known(state: State) -> None:
    require(state.revision <= KNOWN, "the run has gone over to the rules of a later swarmgrad")


def voters_needed(run: Run, state: State) -> int:
    """So many leave a quorum even if the hostile lie about their release. At the floor they could veto.

    So fewer do, unless an organizer on the roll lacks the later rules. It could pause the run in any case.
    """
    voters, hostile, listed = len(state.seats.voters), state.seats.hostile, state.roll
    behind = (member for member in roll.members(state) if listed.profiles[member].revision <= state.revision)
    is_wary = any(listed.members[member].key == run.inviter for member in behind)
    return max(quorum(voters), min(quorum(voters) + hostile, voters - hostile * (not is_wary)))


def review(draft: Draft) -> None:
    """Call this at each checkpoint. Rules that enough voters know at two in a row begin after the second."""
    state = draft.state
    known = sorted(state.roll.profiles[voter].revision for voter in state.seats.voters)
    common = known[-voters_needed(draft.run, state)]
    state.revision = max(state.revision, min(state.coming_revision, common))
    state.coming_revision = common if common > state.revision else 0


def what_to_install(state: State) -> str:
    """Members say which versions they run, and the commonest is named. Nobody says where to get it."""
    number, profiles = state.coming_revision or state.revision, state.roll.profiles
    versions = Counter(said.version for said in profiles if said.revision >= number and said.version)
    named = "".join(f"swarmgrad {version} or " for version, _ in versions.most_common(1))
    return f"install {named}a later release, which knows revision {number} of the rules"
