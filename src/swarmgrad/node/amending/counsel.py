"""Gives a running peer its owner's wishes on amendments."""

from swarmgrad.node.amending import consent
from swarmgrad.node.amending.answers import offered, read_answers
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import data_limit
from swarmgrad.protocol.effects import Wishes
from swarmgrad.protocol.rules import amending
from swarmgrad.protocol.rules.state.view import View

POLL_SECONDS = 0.1


class Counsel:
    def __init__(self, home: Home, settings: Settings, key: bytes) -> None:
        self._home, self._settings, self._key = home, settings, key
        self._known: object = None
        self._shuns = frozenset[int]()

    def is_needed(self, view: View) -> bool:
        """Whether the owner may have anything to say."""
        record = view.state.amendments
        return bool(record.pending or record.paused_at or self._shuns) or self._key == view.run.inviter

    def news(self, view: View) -> Wishes | None:
        home, settings, record = self._home, self._settings, view.state.amendments
        organizes = self._key == view.run.inviter
        answers = read_answers(home, view.domain.run_id)
        motion = offered(home, amending.basis(view)) if organizes else None
        if self._known == (known := (answers, motion, amending.stage_of(record))):
            return None
        self._known = known
        agrees = organizes or not consent.objection(home, settings, answers, view)
        name = record.pending.name if record.pending and agrees else b""
        room = data_limit(view.run, self._key, consent.reshared(settings, view.run))
        coming = amending.proposed(view, record.pending.motion) if record.pending else view.run
        self._shuns = frozenset(() if organizes else consent.unaccepted(settings, answers, coming))
        return Wishes(motion, name, answers.lifts, not settings.ask, room, self._shuns)
