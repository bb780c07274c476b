"""When too few members can work for a step, and how to say so. Blocks without a step go on meanwhile."""

from collections.abc import Collection

from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import PeerId, name_peers

FAILED_ATTEMPTS = 3
"""So many redraws in a row are no passing trouble."""


def too_many_unfit(view: View) -> bool:
    """The others could not convict a liar. A quorum can spare more voters than can be hostile."""
    voters = view.grid.voters
    return len(voters.intersection(view.state.trials.unfit) - view.state.membership.away) > max(
        1, len(voters) - view.quorum
    )


def awaits_restarts(view: View) -> bool:
    """No step can come until people have acted."""
    return (
        too_many_unfit(view) or len(view.grid.place.keys() - view.state.trials.unfit) < view.min_contributors
    )


def is_hopeless(view: View, down: Collection[PeerId] = ()) -> bool:
    return len(view.grid.place.keys() - view.benched.union(down)) < view.min_contributors


def is_short(view: View) -> bool:
    """The ledger shows that no step should be tried."""
    return too_many_unfit(view) or is_hopeless(view)


def rules_out_a_step(view: View) -> bool:
    return is_short(view) or len(view.grid.voters) < view.voters_to_begin


def cause_of_shortage(view: View, down: Collection[PeerId]) -> str:
    """A sentence for a person, or nothing if steps may go on. `down` are those that I have lost."""
    state, seated = view.state, view.grid.place.keys()
    unfit = state.trials.unfit.intersection(seated)
    if too_many_unfit(view):
        return (
            f"{len(unfit)} of the members cannot be trusted with gradients: {name_peers(unfit)}. "
            "Most likely the task uses unseeded randomness or keeps state, or machines differ or are "
            "unreliable. Mend that, and restart those peers"
        )
    absent = view.quiet.union(down).intersection(seated) - view.benched
    if not is_short(view):
        able = len(seated - view.benched - absent)
        if state.membership.redraws < (1 if able < view.min_contributors else FAILED_ATTEMPTS):
            return ""
    groups = {"unfit": unfit, "accused or suspended": view.benched & seated - unfit, "missing": absent}
    names = "".join(f"; {name}: {name_peers(peers)}" for name, peers in groups.items() if peers)
    return f"a step needs gradients from {view.min_contributors} members, and too few come in time{names}"
