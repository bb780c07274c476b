"""Sign-up keys, watchers and crowds, in a simulated swarm."""

from dataclasses import replace as changed

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.shell import Parts
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.net import serving
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import admission, clock, ledger, roll
from swarmgrad.protocol.types import net_messages as wire
from swarmgrad.protocol.types.joining import Delegation

KEY = FakeIdentity(derive("sign-up key"))


def members(swarm):
    return swarm.view.state.roll.members


def running(peers, **rules):
    swarm = WatchedSwarm(peers, gradient=1, rules={"max_invitations": 1000, **rules})
    swarm.advance(2)
    return swarm


def delegation(swarm, per_day=20, uses=100, inviter=0):
    terms = Delegation(KEY.key, per_day, uses, 0, b"")
    return replace(terms, grant=swarm.hosts[inviter].identity.sign(swarm.view.domain.delegation(terms)))


def shown(swarm, guest, terms=None, *, signer=KEY, issued=0, watching=False):
    domain, ticket = swarm.view.domain, FakeIdentity(derive("ticket", guest.key))
    grant = signer.sign(domain.grant(ticket.key, issued, watching=watching))
    return domain.apply(guest, "", (ticket, grant), issued, terms, watching=watching)


def arrive(swarm, terms=None, **pass_):
    def peer(options, memory):
        application = shown(swarm, options.identity, terms, **pass_)
        return Peer(changed(options, application=application, watching="watching" in pass_), memory)

    return swarm.join(Profile(1, parts=Parts(peer)))


def watcher(swarm):
    return arrive(swarm, signer=swarm.hosts[0].identity, watching=True)


@pytest.fixture
def short_day(monkeypatch):
    monkeypatch.setattr(clock, "DAY_SECONDS", 120)


def test_a_stolen_key_cannot_exceed_its_terms():
    swarm, guest = running(3), FakeIdentity(derive("guest"))
    view, terms, organizer = swarm.view, delegation(swarm), swarm.hosts[0].identity

    def entry(application, **changes):
        return view.domain.application_with(
            guest, "", replace(application.invitation, **changes), view.last_height
        )

    watching = shown(swarm, guest, signer=organizer, issued=1, watching=True)
    for forged in (
        entry(shown(swarm, guest, replace(terms, per_day=21))),
        entry(shown(swarm, guest, replace(terms, uses=101))),
        entry(shown(swarm, guest, replace(terms, issued=1))),
        entry(shown(swarm, guest, delegation(swarm, inviter=1))),
        entry(shown(swarm, guest, terms, signer=guest)),
        entry(shown(swarm, guest, terms, watching=True)),
        entry(shown(swarm, guest, issued=1)),
        entry(watching, watching=False),
    ):
        with pytest.raises(Invalid, match="not valid"):
            ledger.enter(view.draft(), forged)
    with pytest.raises(Invalid, match="only for watching"):
        ledger.enter(view.draft(), entry(watching))
    ledger.enter(after := view.draft(), entry(shown(swarm, guest, terms, issued=900)))
    assert roll.planned_size(view.rules, after.state) == 3 + 20 and not after.state.admission.issued


@pytest.mark.parametrize("door", ["key", "open"])
def test_a_key_admits_so_many_a_day_and_in_all(short_day, door):
    if door == "open":
        swarm = running(3, admission="open", sign_ups_per_day=2, max_invitations=3)
        hosts = [swarm.join(Profile(1), invited=False) for _ in range(5)]
    else:
        swarm = running(3)
        hosts = [arrive(swarm, delegation(swarm, per_day=2, uses=3)) for _ in range(5)]
    swarm.wait(90)
    assert len(members(swarm)) == 5 and all(host.peer for host in hosts)
    assert {note["reason"] for note in swarm.noted("refused")} == {admission.DAY_IS_FULL}
    swarm.wait(200)
    assert len(swarm.view.voters) == len(members(swarm)) == 6
    why = "admitted all" if door == "open" else "used up"
    assert [why in host.stop.reason for host in hosts if host.stop] == [True, True]


def test_the_first_of_a_day_train_and_vote_only_when_it_ends(short_day):
    swarm = running(1)
    hosts = [arrive(swarm, delegation(swarm)) for _ in range(3)]
    swarm.wait(90)
    assert swarm.view.voters == {0} and len(members(swarm)) == 4 and swarm.checker.trained.keys() == {0}
    assert swarm.run_until(lambda: len(swarm.view.voters) == 4 and all(map(swarm.contributed, hosts)), 120)


def test_the_seats_allow_for_the_hostile_of_a_whole_day():
    swarm = running(1)
    for _ in range(12):
        arrive(swarm, delegation(swarm))
    assert swarm.run_until(lambda: len(swarm.view.voters) == 13, 60)
    assert swarm.view.hostile == 3


def test_a_day_ends_although_the_run_has_not_begun(short_day):
    swarm = WatchedSwarm(1, gradient=1, rules={"min_peers": 6})
    for _ in range(5):
        arrive(swarm, delegation(swarm, per_day=3, uses=5))
    assert swarm.run_until(lambda: swarm.step > 0, 200) and swarm.now > 120


@pytest.mark.parametrize("word", [fx.Issued(revoked=frozenset({KEY.key})), fx.Issued(5, void_below=5)])
def test_a_revoked_key_admits_nobody_and_nobody_waits_for_its_day(word):
    swarm = running(3)
    swarm.advance(4, [arrive(swarm, delegation(swarm))])
    swarm.expect(lambda: roll.newcomers(swarm.view.state) == {3})
    swarm.feed(swarm.hosts[0], word)
    swarm.advance(3)
    late = arrive(swarm, delegation(swarm), issued=10)
    assert swarm.run_until(lambda: late.stop, 30) and "withdrawn" in late.stop.reason
    assert len(members(swarm)) == 4 and not roll.newcomers(swarm.view.state)


def test_a_key_leaves_the_room_that_printed_invitations_need():
    swarm = running(2, max_invitations=2)
    swarm.feed(swarm.hosts[0], fx.Issued(2))
    swarm.advance(3)
    late = arrive(swarm, delegation(swarm))
    assert swarm.run_until(lambda: late.stop, 30) and "used up" in late.stop.reason


def not_begun(invited=200, **rules):
    swarm = WatchedSwarm(1, gradient=1, rules={"max_invitations": 1000, "min_peers": 2, **rules})
    swarm.wait(1)
    swarm.feed(swarm.hosts[0], fx.Issued(invited))
    swarm.wait(300)
    return swarm


def test_a_run_begins_a_minute_after_the_last_of_a_few_invited_has_come():
    swarm, hosts = not_begun(), []
    for _ in range(3):
        hosts.append(swarm.join(Profile(1)))
        swarm.wait(35)
    assert swarm.step == 0
    swarm.advance(1, hosts, 60)
    assert swarm.view.voters == {0}


@pytest.mark.parametrize("rules", [{"min_peers": 7}, {"planned_peers": 7, "invited": 6}])
def test_a_run_waits_for_as_many_as_its_file_asks(rules):
    swarm = not_begun(**rules)
    for _ in range(5):
        swarm.join(Profile(1))
    swarm.wait(1000)
    assert swarm.step == 0
    swarm.join(Profile(1))
    swarm.advance(1, swarm.hosts)


@pytest.mark.parametrize("door", ["invitation", "open"])
def test_silent_newcomers_do_not_stop_a_run(door):
    swarm = running(8, admission=door, sign_ups_per_day=200)
    swarm.feed(swarm.hosts[0], fx.Issued(200 * (door != "open")))
    swarm.advance(2)
    crowd = [swarm.join(Profile(1), invited=door != "open") for _ in range(20)]
    swarm.expect(lambda: len(members(swarm)) == 28)
    for host in crowd:
        swarm.crash(host, power=True)
    for _ in range(8):
        swarm.advance(1, seconds=60)
        assert swarm.view.voters == set(range(8))


@pytest.mark.parametrize("door", ["invitation", "open"])
def test_a_crowd_that_triples_the_swarm_is_soon_at_work(door):
    swarm = running(7, admission=door, sign_ups_per_day=14)
    hosts = [swarm.join(Profile(1), invited=door != "open") for _ in range(14)]
    swarm.advance(5)
    assert sum(map(swarm.contributed, hosts)) >= 13


def test_the_first_strangers_of_an_open_runs_day_get_no_seat():
    """They may all be hostile, since three are under 15% of the day's roll."""
    swarm = running(4, admission="open", sign_ups_per_day=20)
    for _ in range(3):
        swarm.join(Profile(1), invited=False)
    swarm.advance(20)
    assert len(members(swarm)) == 7 and swarm.view.voters == swarm.checker.trained.keys() == set(range(4))


def test_a_watcher_follows_without_joining_until_its_pass_is_revoked():
    swarm = running(3)
    swarm.advance(10, [host := watcher(swarm)])
    assert len(members(swarm)) == roll.planned_size(swarm.view.rules, swarm.view.state) == 3
    key = host.peer.ctx.options.application.invitation.key
    swarm.feed(swarm.hosts[0], fx.Issued(revoked=frozenset({key})))
    assert swarm.run_until(lambda: host.stop, 30) and "withdrawn" in host.stop.reason


def test_the_last_voter_does_not_wait_for_a_watcher_to_take_over():
    swarm = running(1)
    swarm.advance(3, [watcher(swarm)])
    assert swarm.leave(swarm.hosts[:1], 1) < 5


def test_any_number_of_watchers_get_two_rations_from_a_member(monkeypatch):
    monkeypatch.setattr(serving, "CHUNK_BYTES", 0)
    swarm = running(3)
    for _ in range(20):
        watcher(swarm)
    swarm.advance(5)
    given, view = swarm.sent(wire.Give), swarm.view
    swarm.advance(10)
    sent = sum(send.blob.size for host, send, _ in given if host.number == 0 and send.to[0] < 0)
    assert 0 < sent <= 10 * (serving.WATCHERS_RATIONS + 1) * view.codec(1).size("slice")


def test_a_withdrawal_neither_renews_an_open_runs_day_nor_cuts_it_short():
    swarm = running(3, admission="open", sign_ups_per_day=3)
    for number in range(1, 6):
        swarm.join(Profile(1), invited=False)
        swarm.wait(30)
        swarm.feed(swarm.hosts[0], fx.Issued(number, void_below=number + 1))
        swarm.wait(30)
        assert len(members(swarm)) == 3 + min(number, 3) and not roll.expected(
            swarm.view.rules, swarm.view.state
        )
