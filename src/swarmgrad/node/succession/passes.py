"""Lets invitations outlive their run: what a successor must know to admit each of them only once."""

from collections.abc import Collection

from swarmgrad.node.home import Home
from swarmgrad.node.setup import register
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import HONOURED_RUNS, Passes, Run


def passes_of(view: View) -> tuple[Passes, ...]:
    """Those of a run, and of the earlier ones that it honours."""
    roll = view.state.membership
    signed_up = tuple(sorted((key, allowance.used) for key, allowance in roll.delegates.items()))
    spent = tuple(sorted(roll.invitations | roll.withdrawn))
    counts = roll.void_below, roll.issued_invitations, roll.unused_invitations
    # Withdrawing all unused invitations has covered those of earlier runs.
    earlier = () if roll.void_below else view.run.passes
    return (Passes(view.domain.run_id, spent, *counts, signed_up), *earlier)[:HONOURED_RUNS]


def are_as_strict(claimed: Collection[Passes], known: Collection[Passes]) -> bool:
    """Whether a successor refuses every invitation that a member knows to be used or withdrawn."""
    mine = {each.run_id: each for each in known}
    shared = [each for each in claimed if each.run_id in mine]
    if not shared:
        return True
    spent = {key for each in claimed for key in each.spent}
    signed_up = dict(next(iter(claimed)).signed_up)
    return (
        list(claimed)[-len(shared) :] == shared
        and all(each.void_below >= mine[each.run_id].void_below for each in shared)
        and all(spent.issuperset(each.spent) for each in known)
        and all(signed_up.get(key, 0) >= used for each in known for key, used in each.signed_up)
    )


def inherit_register(old: Home, new: Home, run: Run) -> None:
    """An organizer's withdrawals hold in the `run` that it moves on or back to, even if no block has them."""
    if not (old.path / register.FILE).exists() or old.identity().key != run.inviter:
        return
    left, left_id = register.read_register(old), old.run_blob().digest
    told = next((passes for passes in run.passes if passes.run_id == left_id), None)
    # No run honours the invitations of a later one.
    keys = (left.withdrawn | left.revoked).difference(told.spent if told else left.keys)
    is_new = not (new.path / register.FILE).exists()
    with register.editing(new) as record:
        record.withdrawn |= keys & record.keys
        record.revoked |= keys - record.withdrawn
        record.standing |= left.standing - left.revoked
        record.uses |= left.uses if told else {}
        if left.void_below > max(record.void_below, told.void_below if told else 0):
            # Such numbers come from the clock, so a return to a run voids nothing that it has issued since.
            beyond = 1 if is_new and told else max(left.void_below, record.issued + 1)
            record.void(beyond)
