"""The origins of successors, for tests that have a ledger's view and no folder."""

from types import SimpleNamespace

from msgspec.structs import replace

from swarmgrad.node.succession.origin import origin_from, with_places
from swarmgrad.node.succession.source import hand_on
from swarmgrad.protocol.rules.membership.inheritance import bequest
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import HONOURED_RUNS, Passes
from swarmgrad.protocol.types.signing import Domain


def founded_from(run, run_id, state, step, wanted=None, without=()):
    """The run file that peer 0 founds today, with the `wanted` settings."""
    view, wanted = View(run, Domain(run_id), None, state), wanted or run
    given = hand_on(view, view, wanted.task, wanted.seed, SimpleNamespace(step=step, arrays=()), 0, without)
    rules, founders = with_places(wanted.rules, given.roll), tuple(state.membership.members)
    return replace(wanted, rules=rules, founders=founders, origin=origin_from(given, rules))


def stored_origin(view, run, without=()):
    """As earlier releases wrote it, with the invitations that stay good. Such runs still go on."""
    state, known = view.state, view.state.membership
    signed_up = tuple(sorted((key, allowance.used) for key, allowance in known.delegates.items()))
    spent = tuple(sorted(known.invitations | known.withdrawn))
    counts = known.void_below, known.issued_invitations, known.unused_invitations
    earlier = () if known.void_below else view.run.passes
    return replace(
        founded_from(run, view.domain.run_id, state, 0, without=without).origin,
        passes=(Passes(view.domain.run_id, spent, *counts, signed_up), *earlier)[:HONOURED_RUNS],
        state=bequest(run, state, run.task, run.seed, 0, without),
    )
