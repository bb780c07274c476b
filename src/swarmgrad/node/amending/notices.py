"""A run's amendments and upgrades in words, for `status`, `join` and `amend`."""

from msgspec import Struct

from swarmgrad.node.succession.changes import changed_settings, changes_by
from swarmgrad.protocol.rules import revisions
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import Amended

PAUSED = "the organizer has paused the run, and `swarmgrad amend --resume` asks to go on"


class Notice(Struct, frozen=True, kw_only=True):
    number: int
    changes: list[str]
    after_step: int | None
    """Unknown until a quorum has agreed, unless the organizer has chosen it."""
    in_effect: bool = True
    lacking: int = 0
    """How many more voters must agree."""

    @property
    def heading(self) -> str:
        when = "soon" if self.after_step is None else f"after step {self.after_step:,}"
        if self.in_effect:
            return f"Amendment {self.number} took effect {when}"
        more = f" if {self.lacking:,} more of the voters agree" * bool(self.lacking)
        return f"Amendment {self.number} takes effect {when}{more}"

    def __str__(self) -> str:
        return f"{self.heading}: {'; '.join(self.changes)}"


def notices(view: View) -> list[Notice]:
    """Those that have changed a setting, the oldest first, and then any that is pending."""
    record = view.state.amendments
    found = [
        Notice(
            number=run.edition.number,
            changes=[*changed_settings(run.before, run)],
            after_step=run.edition.after,
        )
        for run in reversed(view.run.versions)
        if isinstance(run, Amended)
    ]
    if pending := record.pending:
        agreed = sum(view.state.roll.profiles[voter].consent == pending.name for voter in view.voters)
        lacking = 0 if pending.passed else max(0, view.quorum - agreed)
        changes, number = changes_by(view, pending.motion), pending.motion.number
        found.append(
            Notice(number=number, changes=changes, after_step=pending.at, in_effect=False, lacking=lacking)
        )
    return found


def news_of_rules(view: View) -> str:
    """Empty unless more voters know later rules than can be hostile."""
    state = view.state
    if (latest := max(state.revision, state.coming_revision)) > revisions.KNOWN:
        when = "stops at the next checkpoint" if state.revision <= revisions.KNOWN else "cannot go on"
        return f"this peer {when}, since the run has new rules: {revisions.what_to_install(state)}"
    if state.coming_revision:
        return f"revision {latest} of the rules begins at the next checkpoint"
    count = sum(state.roll.profiles[voter].revision > latest for voter in view.voters)
    if count <= view.hostile:
        return ""
    needed = revisions.voters_needed(view.run, state)
    return f"later rules begin once {needed:,} voters know them, and {count:,} do"
