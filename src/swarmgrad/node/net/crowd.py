"""What links may cost this peer: processor time, memory and sockets.

A neighbour is wanted. A caller is still being greeted. A visitor is neither of those, nor a member.
"""

import time
from collections.abc import Callable, Mapping

from swarmgrad.node.net.frames import Farewell, Lane
from swarmgrad.node.net.link import Link
from swarmgrad.node.net.turnstile import Turnstile

MAX_VISITORS = 256
MAX_VISITOR_BYTES = 256 * 2**20
"""Queued for all visitors together, on top of room for sixteen of the blob at hand. Their keys are free."""
MAX_ANSWER_BYTES = 256 * 2**20
"""Queued in the background of all links together, on top of room for four of the largest blobs."""
MAX_UNASKED_BYTES = 64 * 2**20
"""Unread or half read on all the links that we do not want, on top of room for four of the largest blobs."""
MAX_UNSENT_BYTES = 128 * 2**20
"""Of the urgent messages that are queued on all links together. One that goes to many counts once."""
CALLER_SHARE, VISITOR_SHARE, DISTANT_MEMBER_SHARE = 0.2, 0.2, 0.4
"""Of one processor, for each kind of link that we have not asked for. Applicants, watchers and those without
a pass each have the visitors' share."""
NEIGHBOURS_SHARE, BUSY_NEIGHBOURS_SHARE = 0.5, 0.25
"""The first is split evenly among all neighbours, and the second among those that need more."""
NEIGHBOUR_BURST_S = 4.0
AUTHORS_SHARE = 0.2
"""Of the neighbours' time, for all that they pass on beyond the reserves of its authors."""

_SERVING_S_PER_BYTE = 2e-9
"""To read, check, encrypt and send a blob. It happens on other threads, or after the request was metered."""


class Crowd:
    def __init__(
        self,
        links: Mapping[bytes, Link],
        is_wanted: Callable[[bytes], bool],
        is_member: Callable[[bytes], bool],
        limits: Callable[[bytes], tuple[int, int]],
        is_applicant: Callable[[bytes], bool] = lambda _: False,
        is_watcher: Callable[[bytes], bool] = lambda _: False,
    ) -> None:
        """`links` is the transport's own table, oldest first."""
        self._links, self._is_wanted, self._is_member, self._limits = links, is_wanted, is_member, limits
        self._is_applicant, self._is_watcher = is_applicant, is_watcher
        self._caller_turns, self._visitor_turns = Turnstile(CALLER_SHARE), Turnstile(VISITOR_SHARE)
        self._applicant_turns, self._watcher_turns = Turnstile(VISITOR_SHARE), Turnstile(VISITOR_SHARE)
        self._member_turns = Turnstile(DISTANT_MEMBER_SHARE)
        self._neighbour_turns: dict[bytes, Turnstile] = {}
        self._author_turns = Turnstile(AUTHORS_SHARE)
        self._neighbour_share = BUSY_NEIGHBOURS_SHARE

    def is_visitor(self, key: bytes) -> bool:
        return not self._is_wanted(key) and not self._is_member(key)

    def turnstile(self, link: Link) -> Turnstile:
        if not link.up:
            return self._caller_turns
        if link.wanted:
            if link.key not in self._neighbour_turns:
                self._neighbour_turns[link.key] = Turnstile(self._neighbour_share, NEIGHBOUR_BURST_S)
            return self._neighbour_turns[link.key]
        if self._is_member(link.key):
            return self._member_turns
        if self._is_applicant(link.key):
            return self._applicant_turns
        return self._watcher_turns if self._is_watcher(link.key) else self._visitor_turns

    def share_out(self) -> None:
        """Call each second. A debt outlasts its link."""
        linked = {key for key, link in self._links.items() if link.wanted}
        even = NEIGHBOURS_SHARE / (len(linked) or 1)
        for turns in self._neighbour_turns.values():
            turns.forgive(even)
        busy = {key for key, turns in self._neighbour_turns.items() if turns.overdrawn}
        self._neighbour_share = even + BUSY_NEIGHBOURS_SHARE / (len(busy) or 1)
        for key in self._neighbour_turns.keys() - linked - busy:
            if not self._is_wanted(key):
                del self._neighbour_turns[key]
        for turns in self._neighbour_turns.values():
            turns.set_share(self._neighbour_share)

    def served(self, link: Link, blob_bytes: int) -> None:
        self.turnstile(link).charge(blob_bytes * _SERVING_S_PER_BYTE)

    def read_relayed(
        self, link: Link, author: int, hostile: int, blob_bytes: int, read: Callable[[], bool]
    ) -> None:
        """To pause a relay would hold up its own votes, so an author that costs too much goes unread.

        `read` returns whether the message was worth its time. Blobs have budgets of their own.
        """
        if not link.wanted:
            # Such links share their time, so any of them could use up an honest author's reserve.
            read()
            return
        turns, start = self.turnstile(link), time.thread_time()
        is_reserved = turns.has_reserve(author)
        if (is_reserved or (self._author_turns.admits() and not turns.is_half_spent)) and not read():
            seconds = max(time.thread_time() - start - blob_bytes * _SERVING_S_PER_BYTE, 0)
            if is_reserved:
                turns.bill(author, seconds, hostile)
            else:
                self._author_turns.charge(seconds)

    def holds(self, link: Link) -> None:
        """A large message or record has begun to arrive. If there is no room, those that hold the most go."""
        if link.wanted:
            return
        held = {other: other.held_bytes for other in self._links.values() if not other.wanted}
        if sum(held.values()) <= MAX_UNASKED_BYTES:
            return
        unasked = sorted(filter(held.__getitem__, held), key=held.__getitem__)
        room = MAX_UNASKED_BYTES + 4 * max(self._limits(other.key)[1] for other in (link, *unasked))
        for other in unasked:
            room -= held[other]
            if room < 0:
                other.dismiss(Farewell.CROWDED)

    def make_room_for_visitor(self, sockets: int) -> None:
        """The oldest goes, but applicants keep up to half of the places.

        The other half gives a new visitor the time to show its pass.
        """
        if len(self._links) >= (most := min(MAX_VISITORS, sockets)):
            visitors = [link for key, link in self._links.items() if self.is_visitor(key)]
            kept = set([link for link in visitors if self._is_applicant(link.key)][: most // 2])
            others = [link for link in visitors if link not in kept]
            for link in others[: max(0, len(visitors) + 1 - most)]:
                link.dismiss(Farewell.CROWDED)

    def shed_answers(self, largest_blob_bytes: int) -> None:
        """The longest queues lose their last messages, and whoever still wants one asks again."""
        outboxes = [link.outbox for link in self._links.values() if link.outbox.background_bytes]
        queued = sum(outbox.background_bytes for outbox in outboxes)
        excess = queued - MAX_ANSWER_BYTES - 4 * largest_blob_bytes
        while excess > 0 and outboxes:
            longest = max(outboxes, key=lambda outbox: outbox.background_bytes)
            if size := longest.shed():
                excess -= size
            else:
                outboxes.remove(longest)

    def shed_idle_readers(self, drop: Callable[[bytes], None]) -> None:
        """Call each second. Liars may have me queue answers and each other's messages, and read none."""
        queued = {key: link.outbox.queued_bytes[Lane.CONTROL] for key, link in self._links.items()}
        if sum(queued.values()) > MAX_UNSENT_BYTES:
            seen: dict[int, int] = {}
            room = MAX_UNSENT_BYTES
            for key in sorted(queued, key=queued.__getitem__):
                messages = self._links[key].outbox.queues[Lane.CONTROL]
                new = {id(each.header): each.size for each in messages if id(each.header) not in seen}
                seen |= new
                if (room := room - sum(new.values())) < 0:
                    drop(key)

    def shed_visitor(self, blob_bytes: int, drop: Callable[[bytes], None]) -> None:
        """Drop the visitor with the longest queue, if all their queues together are over the limit."""
        queued = {
            key: sum(link.outbox.queued_bytes) for key, link in self._links.items() if self.is_visitor(key)
        }
        if sum(queued.values()) > MAX_VISITOR_BYTES + 16 * blob_bytes:
            drop(max(queued, key=queued.__getitem__))
