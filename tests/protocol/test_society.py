"""However people come and go, the hostile hold under a third of the seats, and no more than are allowed for.

The test keeps its own count of who belongs to the run. It makes no move after which more than 15% of the
members and the holders of invitations would be hostile.
"""

import random

import pytest

from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules import seats

from .bench import Bench
from .test_seats import news


class Society:
    def __init__(self, seed):
        self.random = random.Random(seed)
        founders = self.random.choice([1, 2, 7, 14, 20])
        self.bench = Bench(founders, seed=seed).begin()
        self.hostile = set(range(founders - most_hostile(founders), founders))
        self.belong, self.awake = set(range(founders)), set(range(founders))
        self.tickets, self.issued = {}, 0
        """For each unused invitation, whether its holder is hostile."""

    def has_room(self, *, people, hostile):
        """Whether the threat model would hold with so many more of each."""
        liars = len(self.hostile & self.belong) + sum(self.tickets.values()) + hostile
        return liars <= most_hostile(len(self.belong) + len(self.tickets) + people)

    def block(self, *entries, seconds=0):
        """Sleepers are woken for one block if the quorum needs them."""
        bench = self.bench
        for is_strict in True, False:
            entered = entries if is_strict else [bench.presence(sorted(self.awake))]
            bench.commit(*entered, seconds=seconds * is_strict, voters=self.quorum(), strict=is_strict)
            self.check()

    def check(self):
        bench = self.bench
        for chosen in bench.state.seats, bench.state.next_seats:
            liars = len(chosen.voters & self.hostile & self.belong)
            assert 3 * liars < len(chosen.voters) and liars <= chosen.hostile

    def quorum(self):
        view = self.bench.view
        voters = sorted(view.voters, key=lambda voter: voter not in self.awake)
        return voters[: max(view.quorum, len(view.voters & self.awake))]

    def some(self, choices, most=1):
        return self.random.sample(sorted(choices), min(len(choices), self.random.randint(1, most)))

    def invite(self):
        for _ in range(self.random.choice([1, 3, 7])):
            self.issued += 1
            self.tickets[self.issued] = self.has_room(people=1, hostile=1)
        self.block(news(self.bench, self.issued))

    def withdraw(self):
        for number in self.some(self.tickets):
            if self.has_room(people=-1, hostile=-self.tickets[number]):
                del self.tickets[number]
                self.block(news(self.bench, self.issued, (self.bench.identity("invitation", number).key,)))

    def join(self, hostile=False):
        for number in self.some([n for n, is_liar in self.tickets.items() if is_liar == hostile], 4):
            member, (identity, application) = len(self.bench.identities), self.bench.application(number)
            self.bench.identities.append(identity)
            self.hostile |= {member} if self.tickets.pop(number) else set()
            self.belong.add(member)
            self.awake.add(member)
            self.block(application)

    def liars_join(self):
        self.join(hostile=True)

    def resign(self):
        for member in self.some(self.awake - {0}, 4):
            if self.has_room(people=-1, hostile=-(member in self.hostile)):
                self.belong.remove(member)
                self.awake.remove(member)
                self.block(self.bench.announcement(member, attendance="gone"))

    def come_back(self):
        for member in self.some(set(range(len(self.bench.identities))) - self.awake, 3):
            if member in self.belong or self.has_room(people=1, hostile=member in self.hostile):
                self.belong.add(member)
                self.awake.add(member)
                self.block(self.bench.announcement(member, batch_ms=1000))

    def rest(self):
        resting = self.some(self.awake - self.hostile - {0}, 12)
        self.awake.difference_update(resting)
        self.block(*(self.bench.announcement(member, attendance="away") for member in resting))

    def crash(self):
        self.awake.difference_update(self.some(self.awake - self.hostile - {0}, 12))

    def wait(self):
        for _ in range(self.random.choice([1, 4, 8])):
            self.block(seconds=10)

    def live(self, moves=60):
        choices = self.invite, self.withdraw, self.join, self.liars_join, self.resign, self.come_back
        for _ in range(moves):
            self.random.choice([*choices, self.rest, self.crash, self.wait])()


@pytest.mark.parametrize("seed", range(40))
def test_no_history_of_comings_and_goings_gives_the_hostile_a_third_of_the_seats(seed):
    Society(seed).live()


def test_the_same_histories_show_a_missing_floor(monkeypatch):
    monkeypatch.setattr(seats, "floor", lambda *_: 1)
    with pytest.raises(AssertionError, match="3 \\*"):
        for seed in range(40):
            Society(seed).live()
