"""What anybody may see of an overview. A field stays private until it is named here."""

from msgspec.structs import replace

from swarmgrad.node.amending.notices import PAUSED
from swarmgrad.node.overview.log import STALLED
from swarmgrad.node.overview.report import Overview
from swarmgrad.tasks.registry import BUILT_IN

_FIELDS = """
    name run_id checkpoint floats about batch_tokens running condition time last_commit_time
    step steps height loss losses metrics step_seconds seconds_left batches_a_second phases recent_steps
    crews quorum roll hostile fewest_voters dialable invitations_left
    bans missing teams amendments standstill watching evaluates
"""
_NEWS = "joined", "left", "returned", "expired", "convicted", "banned"


def published(seen: Overview) -> Overview:
    """Reasons can name paths and addresses, and so can a custom task's name."""
    return Overview(
        **{name: getattr(seen, name) for name in _FIELDS.split()},
        task=seen.task if seen.task in BUILT_IN else "custom",
        libraries={},
        me=None,
        contribution=None,
        resources=None,
        reason=_reason(seen),
        peers=[replace(row, address="") for row in seen.peers],
        happenings=[replace(news, reason="") for news in seen.happenings if news.event in _NEWS],
        public=True,
    )


def _reason(seen: Overview) -> str:
    if seen.standstill and seen.condition in ("paused", "waiting"):
        return seen.standstill
    if seen.condition != "paused":
        return ""
    if seen.reason == PAUSED or seen.reason.startswith(STALLED):
        return seen.reason.partition(";")[0].partition(",")[0]
    if seen.missing:
        return "the peer behind this page reaches too few voters"
    return "the peer behind this page is not following the run, which may be going on"
