"""Gives a running peer its owner's wishes on amendments."""

from contextlib import suppress

from msgspec.structs import replace

from swarmgrad.errors import DiskError
from swarmgrad.node.amending import consent
from swarmgrad.node.amending.answers import Answers, basis_of, offered, read_answers, save_answers
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import data_limit
from swarmgrad.node.storage.shelf import shelved_bytes
from swarmgrad.protocol.effects import Wishes
from swarmgrad.protocol.rules import amending
from swarmgrad.protocol.rules.view import View

POLL_SECONDS = 0.1


class Counsel:
    def __init__(self, home: Home, settings: Settings, key: bytes) -> None:
        self._home, self._settings, self._key = home, settings, key
        self._known: object = None
        self._shuns = frozenset[int]()
        self._agreed_after: int | None = 0 if settings.watching else None

    def is_needed(self, view: View) -> bool:
        """Whether the owner may have anything to say."""
        record, organizes = view.state.amendments, self._key == view.run.inviter
        return bool(
            record.pending or record.paused_at or self._shuns or organizes or self._agreed_after is None
        )

    def _answers(self, view: View, *, is_abreast: bool) -> Answers:
        """To join is to agree to the data and the rates that the run has then, and not at the admission."""
        answers = read_answers(self._home, view.domain.run_id)
        if answers.rates_after is not None:
            self._agreed_after = answers.rates_after
        elif (is_abreast and not self._settings.watching) or any(
            member.key == self._key for member in view.state.roll.members
        ):
            if self._agreed_after is None:
                self._agreed_after = view.state.amendments.enacted
            joined_after = self._agreed_after if answers.joined_after is None else answers.joined_after
            answers = replace(answers, joined_after=joined_after, rates_after=self._agreed_after)
            with suppress(DiskError):
                save_answers(self._home, answers)
        return answers

    def news(self, view: View, *, is_abreast: bool = False) -> Wishes | None:
        home, settings, record = self._home, self._settings, view.state.amendments
        organizes = self._key == view.run.inviter
        answers = self._answers(view, is_abreast=is_abreast)
        motion = offered(home, basis_of(view)) if organizes else None
        if self._known == (known := (answers, motion, record.changed_at, record.pending is None)):
            return None
        self._known = known
        agrees = organizes or not consent.objection(home, settings, answers, view)
        name = record.pending.name if record.pending and agrees else b""
        shares = consent.reshared(settings, view.run, shelved_bytes(home.shards, view.run.task))
        room = data_limit(view.run, self._key, shares)
        coming = (
            amending.proposed(view.run, view.state, record.pending.motion) if record.pending else view.run
        )
        self._shuns = frozenset(() if organizes else consent.unaccepted(settings, answers, coming))
        return Wishes(motion, name, answers.lifts, not settings.ask, room, self._shuns)
