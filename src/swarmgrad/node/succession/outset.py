"""What a successor takes from the course of its earlier run, whatever its founder's file says."""

from collections.abc import Collection
from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import Rules, TaskSpec
from swarmgrad.terminal import say


def view_after(reader: Reader, step: int) -> View | None:
    """None if the blocks that lead to it are pruned or damaged."""
    with suppress(Invalid, UserError):
        store, view = reader.store, reader.genesis()
        last = reader.history.height_of(step) if step > reader.run.start else 0
        based = (bases.state_at(store, height) for height in reversed(bases.heights(store)) if height <= last)
        if state := next(filter(None, based), None):
            view = View(view.run, view.domain, view.verifier, state)
        for commit in islice(commits(store, view.height), last - view.state.height):
            view = ledger.accept(view, commit, vouched=True)[1]
        return view if view.state.height == last else None
    return None


def rules_to_go_on(rules: Rules, state: State, without: Collection[int]) -> Rules:
    """It does not wait again for first peers who have come, and have since gone or been left out."""
    membership = state.membership
    came = len(membership.members)
    staying = max(1, len({*roll.members(state), *membership.waiting}.difference(membership.banned, without)))
    # The voteless must first show again that they are there, and a successor does not wait for that.
    voting = max(1, len(roll.members(state).difference(without)))
    if voting < rules.min_peers <= came:
        rules = replace(rules, min_peers=voting)
    if staying < roll.floor_of(rules, rules.planned_peers) <= came:
        rules = replace(rules, planned_peers=staying)
    return rules


def with_shipped_tensors(task: TaskSpec, earlier: TaskSpec) -> TaskSpec:
    """The same code keeps them, as under an amendment, since it may have made them from the earlier data."""
    mine, theirs = ((each.name, each.code_digest, each.options) for each in (task, earlier))
    same_data = task.data_shards == earlier.data_shards
    if mine != theirs or not earlier.fixed_shards or not (same_data or task.code_digest):
        return task
    if not same_data:
        name = next(tensor.name for tensor in earlier.tensors if tensor.shipped)
        say(f"The model's fixed tensors, such as {name!r}, keep their values on the new data.")
    shards = task.data_shards + earlier.shards[len(earlier.data_shards) :]
    return replace(task, shards=shards, fixed_shards=earlier.fixed_shards, tensors=earlier.tensors)
