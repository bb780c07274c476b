"""A pledge gets one draw, and only a wrong one costs the account, whatever befalls its step."""

from collections import Counter

import pytest

from swarmgrad.lab import attacks
from swarmgrad.lab.attacks import coins
from swarmgrad.lab.attacks.gradients import SignFlip
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.schedules import PledgingSchedule
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.parts.keepers import DEALING_STEPS
from swarmgrad.protocol.rules.training import pledging, silence
from swarmgrad.protocol.step.referee import Referee
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.statements import Call, Checked, Input, Query, Tile, Toss

PEERS, HOSTILE = 34, range(29, 34)
LATE_LEAD, EARLY_LEAD = 3, 5
TRUE_ODDS = {"PEERS": 60, "HOSTILE": range(51, 60), "LATE_LEAD": 5, "EARLY_LEAD": 8}


@pytest.fixture(autouse=True, params=["short leads", "true odds"])
def size(request, monkeypatch):
    """At the true odds, it takes 60 for late lines to stay shorter than early ones under each attack."""
    if request.param == "short leads":
        request.getfixturevalue("short_leads")
    else:
        for name, value in TRUE_ODDS.items():
            monkeypatch.setitem(globals(), name, value)


class Swarm(WatchedSwarm):
    def __init__(self, attack="", peers=0, **options):
        hostile = options.pop("hostile", HOSTILE if attack else ())
        super().__init__(max(peers, PEERS), hostile=hostile, attack=attack, gradient=0.3, **options)
        self.tosses = self.sent(Toss)
        self.advance(2)

    @property
    def training(self):
        return self.checker.view.state.training

    def await_coin(self):
        """Returns the pledges, whose lines everybody now knows."""
        known = len(self.tosses)
        while len(self.tosses) == known:
            assert self.now < 60
            self.wait(0.02)
        self.wait(0.02)
        return self.checker.view.pledged

    def checks(self, step):
        return Counter(note["peer"] for note in self.noted("checked") if note["step"] == step)

    def expect_one_draw(self, pledged):
        """The step ends with the coin that it had, and every pledge has been repeated."""
        self.advance(3 - self.step, seconds=300)
        assert len({toss.coin for _, _, toss in self.tosses if toss.lot == 0}) == 1
        assert len(pledged) > PEERS / 2 and all(self.checks(3)[author] >= LATE_LEAD for author in pledged)
        assert self.training.pledges.account.failed == 0


def test_a_calm_swarm_checks_each_gradient_by_the_late_lead_and_its_key_outlives_layouts():
    swarm = Swarm(rules={"layout_blocks": 4})
    key = swarm.training.key
    swarm.advance(4)
    assert set(swarm.checks(2).values()) == {EARLY_LEAD}
    assert all(swarm.checks(step) == dict.fromkeys(range(PEERS), LATE_LEAD) for step in range(3, 7))
    assert swarm.checker.view.state.membership.layout_since > 4 and swarm.training.key == key


def test_a_swarm_with_quick_gradients_on_slow_links_makes_no_pledges():
    swarm = Swarm(delay=0.3)
    swarm.advance(3)
    assert not any(block.pledges for block in swarm.checker.blocks)


def test_tiles_wait_for_the_coin_but_not_for_ever():
    swarm = Swarm()
    swarm.advance(1)
    pledged = []
    tiles = swarm.sent(Inspect)
    swarm.observers.append(lambda *_: tiles and pledged.append(bool(swarm.checker.view.pledged)))
    swarm.advance(1)
    assert pledged[0]
    for peer in swarm.training.key.keepers[: swarm.training.key.needed + 1]:
        swarm.crash(swarm.hosts[peer])
    tossed = len(swarm.tosses)
    swarm.advance(1)
    assert len(swarm.tosses) == tossed


def test_the_same_coin_comes_up_after_everybody_has_restarted():
    swarm = Swarm()
    pledged = swarm.await_coin()
    swarm.restart(swarm.hosts)
    before = len(swarm.tosses)
    swarm.expect_one_draw(pledged)
    assert len(swarm.tosses) > before


def test_pledges_outlast_their_authors_and_a_redraw():
    swarm = Swarm()
    pledged, committee = swarm.await_coin(), swarm.checker.view.grid.committees[0]
    for peer in committee[: len(committee) // 2 + 1]:
        swarm.crash(swarm.hosts[peer])
    swarm.expect_one_draw(pledged)
    assert any(block.redraw for block in swarm.checker.blocks)


def test_pledges_outlast_the_seats_of_leavers():
    swarm = Swarm()
    pledged = swarm.await_coin()
    for host in swarm.hosts:
        host.profile.gradient_seconds = 5
    swarm.leave(swarm.hosts[-13:], 60)
    assert swarm.step == 2 and not pledged.keys() <= swarm.checker.view.grid.voters
    swarm.expect_one_draw(pledged)


def test_early_lines_confirm_without_the_keepers_until_a_new_key_is_dealt():
    swarm = Swarm()
    old = swarm.training.key
    for peer in old.keepers[: old.needed + 1]:
        swarm.crash(swarm.hosts[peer])
    swarm.advance(1)
    assert any(block.pledges for block in swarm.checker.blocks) and not swarm.tosses
    swarm.advance(DEALING_STEPS + 1, seconds=300)
    assert swarm.training.key.seed != old.seed and swarm.tosses
    assert swarm.training.pledges.account.failed == 0


def test_wrong_dealings_are_struck_and_false_parts_spoil_no_coin():
    keepers = Swarm().training.key.keepers
    swarm = Swarm(f"{coins.__name__}:Jam", hostile=keepers[:5])
    assert swarm.training.key.dealings.keys() & set(keepers[:5])
    swarm.advance(2)
    assert swarm.training.key.dealings and swarm.training.key.dealings.keys().isdisjoint(keepers[:5])
    assert set(swarm.checks(4).values()) == {LATE_LEAD}


@pytest.mark.parametrize("attack", ["Palm", "HoldBack", "Mumble"])
def test_withheld_coins_and_words_bring_no_long_lines(attack):
    swarm = Swarm(f"{coins.__name__}:{attack}")
    swarm.advance(6)
    assert any(host.number in HOSTILE for host, _, _ in swarm.tosses)
    assert all(set(swarm.checks(step).values()) == {LATE_LEAD} for step in range(3, 9))
    assert not any(block.round for block in swarm.checker.blocks[2:])


def test_those_who_hold_back_their_words_are_pledged_before_the_slices_show_them():
    swarm = Swarm(f"{coins.__name__}:HoldBack")
    swarm.advance(1)
    queries = swarm.sent(Query)
    swarm.advance(2)
    assert not queries and set(swarm.checks(5).values()) == {LATE_LEAD}


def test_those_who_pledge_and_check_nothing_lose_their_places_in_the_ring():
    swarm = Swarm(f"{coins.__name__}:Coast")
    swarm.advance(2)
    calls = swarm.sent(Call)
    swarm.advance(3)
    assert silence.timed_out(swarm.checker.view.state) == set(HOSTILE) and not calls


class Balk(coins.Coast):
    """Half check nothing, and the others only what needs no call."""

    def sends(self, send):
        return super().sends(send) if self.ctx.me % 2 else [send]

    def hears(self, received):
        return not isinstance(statement_in(received.message), Call)


def test_new_leaders_do_not_ask_the_same_stand_ins_in_vain(monkeypatch):
    """With such slow gradients, a beat brings another leader after each call."""
    monkeypatch.setitem(attacks.BUILT_IN, "balk", Balk)
    swarm = WatchedSwarm(60, hostile=range(51, 60), attack="balk", gradient=16, seed=1)
    calls = swarm.sent(Call)
    for _ in range(3):
        swarm.advance(1, seconds=30 * 16)
    assert calls and not any(block.redraw for block in swarm.checker.blocks)


class LieAndPlayDead(SignFlip, coins.PlayDead):
    def gradient(self, honest, scene):
        return super().gradient(honest, scene) if (scene.step, scene.me) == (3, HOSTILE[0]) else honest


def test_a_liar_that_plays_dead_after_the_coin_is_charged_and_accused(monkeypatch):
    monkeypatch.setitem(attacks.BUILT_IN, "dead", LieAndPlayDead)
    swarm = Swarm("dead")
    swarm.advance(1)
    assert swarm.training.pledges.account.failed == 1
    assert HOSTILE[0] in {note["peer"] for note in swarm.noted("accused")}
    assert swarm.checker.blocks[-1].work.share_of(HOSTILE[0]) == 0
    assert min(swarm.checks(3).values()) > LATE_LEAD


class Once(SignFlip):
    def gradient(self, honest, scene):
        return super().gradient(honest, scene) if (scene.step, scene.me) == (3, HOSTILE[0]) else honest


@pytest.mark.parametrize("fault", [None, "restart", "leader"])
def test_an_exchange_goes_on_without_the_row_of_a_liar(monkeypatch, fault):
    monkeypatch.setitem(attacks.BUILT_IN, "once", Once)
    monkeypatch.setattr(
        Referee, "spares", lambda referee, liars: pledging.can_spare(referee._stage.view, liars)
    )
    swarm = Swarm("once", peers=40)
    grid = swarm.checker.view.grid
    assert swarm.run_until(lambda: swarm.checker.view.caught == {HOSTILE[0]}, 60)
    if fault == "restart":
        swarm.restart(swarm.hosts)
    elif fault:
        swarm.crash(swarm.hosts[swarm.checker.view.leader(0)])
    swarm.advance(1)
    work, row = swarm.checker.blocks[-1].work, grid.row_sets[grid.place[HOSTILE[0]][0]]
    assert not work.share_of(HOSTILE[0]) and swarm.training.pledges.account.failed == 1
    assert min(swarm.checks(3).values()) > LATE_LEAD
    if not fault:
        assert {peer for peer in grid.voters if not work.share_of(peer)} == row
        assert all(block.work or block.interlude for block in swarm.checker.blocks)
    swarm.advance(1)


class Encore(SignFlip):
    """One lies. The others keep their lies for the exchange after the veto."""

    def gradient(self, honest, scene):
        return super().gradient(honest, scene) if scene.step == 3 else honest

    def sends(self, send):
        training, told = self.ctx.view.state.training, statement_in(send.message)
        waiting = self.ctx.me != HOSTILE[0] and training.step == 2 and not training.pledges.account.failed
        return [] if waiting and isinstance(told, Input | Checked | Tile) else [send]


def test_nobody_brings_a_new_lie_to_the_exchange_after_a_veto(monkeypatch):
    monkeypatch.setitem(attacks.BUILT_IN, "encore", Encore)
    swarm = Swarm("encore")
    swarm.advance(1)
    assert [block.step for block in swarm.checker.blocks if not (block.work or block.interlude)] == [2]
    assert not any(map(swarm.checker.blocks[-1].work.share_of, HOSTILE))


@pytest.mark.parametrize("seed", range(6))
def test_a_swarm_with_late_lines_heals_after_random_faults(seed):
    PledgingSchedule(seed).run()


@pytest.mark.parametrize("revision", [1, 2])
def test_two_dealings_of_one_secret_give_a_coin_once_no_peer_would_call_it_forged(revision):
    dealers = list(Swarm(revision=revision).training.key.dealings)
    swarm = Swarm("swarmgrad.lab.attacks.coins:Twins", hostile=dealers[:2], revision=revision)
    dealings = swarm.training.key.dealings.values()
    assert len({dealing.commitments for dealing in dealings}) < len(dealings)
    swarm.advance(1)
    assert any(block.pledges for block in swarm.checker.blocks) and bool(swarm.tosses) == (revision == 2)
