"""What `init --from`, `migrate` and `join` ask and say when a folder moves to a successor."""

import time

from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net.addresses import run_network
from swarmgrad.node.setup.invitations import Invite, choose_contacts
from swarmgrad.protocol.rules import ledger, seats
from swarmgrad.terminal import confirm, say


def ask_to_follow(changes: list[str]) -> None:
    say("This is a new run, founded from the one that your peer was in:")
    for change in changes:
        say(f"  {change}")
    say("Your folder keeps its present run too, and `swarmgrad switch` goes back to it.")
    if not confirm("Follow it?"):
        raise UserError("this peer stays in its run, and nothing was changed")


def introduce(home: Home) -> None:
    """Say where the folder's new run comes from, and how the other members follow it."""
    run, run_id, settings = home.run(), home.run_blob().digest, home.settings()
    if not run.origin:
        return
    source, state_hash = run.origin.run_id.hex()[:12], run.calibration.initial_digest.hex()
    say(f"It starts from step {run.start:,} of run {source}, with state hash {state_hash}.")
    say("That run is kept, and members who have later steps of it are told so before they follow.")
    say("Unused invitations, sign-up keys and watchers' lines have lapsed. The organizer issues new ones.")
    state = (view := ledger.genesis(run, run_id, Verifier())).state
    if (lacking := seats.floor(run.rules, state.roll.census) - len(state.roll.census.members)) > 0:
        say(
            f"The first step waits for {lacking:,} more members, since the run counts the invited and would "
            "not be safe with fewer. If they will not come, the organizer runs "
            "`swarmgrad invite --withdraw-unused`."
        )
    if contacts := choose_contacts(view, home.identity().key, settings.address):
        line = Invite(run_id, run_network(settings, run), contacts, None, made_at=int(time.time()))
        say("Members stop their peers, and follow with:")
        say(f"swarmgrad join {line}")
