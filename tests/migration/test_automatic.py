"""`join` brings a folder forward by itself, where that can neither lose a step nor rest on one liar."""

import asyncio
import random
import shlex
import shutil
import zlib
from contextlib import closing
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.migration import automatic, last_blocks
from swarmgrad.node.migration.format4.streams import same_everywhere
from swarmgrad.node.migration.procedure import migrate, needs_migration, open_old
from swarmgrad.node.settings import Contact
from swarmgrad.node.setup.bootstrap import Superseded
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession.last_steps import LastSteps, block_name
from swarmgrad.protocol.rules.parts.grid import quorum
from swarmgrad.protocol.rules.state import batches


class Waits(Exception):
    pass


@pytest.fixture
def release():
    return 5


@pytest.fixture
def homes(released):
    return [Home(released / "synthetic" / "peers" / str(number)) for number in range(8)]


@pytest.fixture
def servers(monkeypatch):
    """How each member would answer a request for a blob, by its key."""
    known = {}

    def caller(_, __, holders, ___):
        async def get(name, _):
            if blob := known.get(holders[0].key, lambda _: None)(name):
                return blob
            raise Invalid("it lacks that")

        async def close():
            pass

        return SimpleNamespace(get=get, transport=SimpleNamespace(close=close))

    monkeypatch.setattr(last_blocks, "Caller", caller)
    return known


@pytest.fixture
def answers(monkeypatch, servers):
    """The run file that each member would name, by its key."""
    runs = {}

    async def ask(_, contacts):
        invites = {key: SimpleNamespace(run_id=digest(run), anchor=None) for key, run in runs.items()}
        return {each.key: SimpleNamespace(invite=invites[each.key]) for each in contacts if each.key in runs}

    async def fetch(_, members, __):
        return runs[members[0].key]

    def sleep(_):
        raise Waits

    monkeypatch.setattr(automatic, "ask_for_directions", ask)
    monkeypatch.setattr(automatic, "fetch_run", fetch)
    monkeypatch.setattr(automatic, "time", SimpleNamespace(sleep=sleep))
    return runs


@pytest.mark.parametrize("release", [3, 4, 5])
def test_voters_that_stopped_together_found_the_same_run(homes, answers):
    for home in homes[:3]:
        automatic.migrate_if_safe(home)
    assert len({home.run_blob().digest for home in homes[:3]}) == 1 and homes[0].run().start == 21


def test_a_member_that_is_behind_follows_two_others_but_not_one_nor_new_settings(homes, answers):
    behind = homes[3]
    migrate(behind)
    migrate(homes[0])
    own, later, keys = behind.run(), homes[0].run(), [home.identity().key for home in homes[:2]]
    assert own.start < later.start
    answers[keys[0]] = later.encode()
    automatic.migrate_if_safe(behind)
    answers |= dict.fromkeys(keys, replace(later, task=replace(later.task, name="other:code")).encode())
    automatic.migrate_if_safe(behind)
    assert behind.run() == own
    answers |= dict.fromkeys(keys, later.encode())
    automatic.migrate_if_safe(behind)
    assert behind.run() == later


def test_nobody_follows_a_run_that_lacks_its_steps(homes, answers):
    migrate(homes[3])
    answers |= {home.identity().key: bytes(homes[3].run_blob().data) for home in homes}
    automatic.migrate_if_safe(homes[0])
    assert homes[0].run().start == 21


def test_a_member_without_a_seat_founds_nothing(homes, answers):
    with pytest.raises(Waits):
        automatic.migrate_if_safe(homes[6])
    assert needs_migration(homes[6])


def test_no_steps_are_given_up_unasked(released, answers):
    home = Home(released / "diverged" / "peers" / "0")
    with pytest.raises(UserError, match="swarmgrad migrate"):
        automatic.migrate_if_safe(home)
    assert needs_migration(home)


@pytest.fixture
def six(released):
    return [Home(released / "rounds" / "peers" / str(number)) for number in range(2)]


def forge(home, steps):
    migrate(home)
    true = home.run()
    origin = replace(true.origin, step=true.start + steps)
    return true, replace(true, checkpoint=digest(b"invented"), origin=origin)


@pytest.mark.parametrize("steps", [0, 1])
def test_one_of_six_can_neither_lead_another_to_an_invented_model_nor_stop_it(six, answers, steps):
    liar, member = six
    true, forged = forge(liar, steps)
    answers[liar.identity().key] = forged.encode()
    for _ in range(2):
        automatic.migrate_if_safe(member)
        assert member.run() == true


def test_a_quorum_of_six_is_followed_and_fewer_only_by_the_owners_command(six, answers, capsys):
    other, member = six
    own, later = forge(other, 1)
    migrate(member)
    voters = [own.founders[peer].key for peer in stored_view(member).grid.voters]
    needed = quorum(len(voters))
    keys = [key for key in voters if key != member.identity().key][:needed]
    answers |= dict.fromkeys(keys[1:], later.encode())
    automatic.migrate_if_safe(member)
    assert member.run() == own
    *command, offer = shlex.split(capsys.readouterr().out.rpartition("run: ")[2])
    assert command == ["swarmgrad", "migrate", str(member.path), "--follow"]
    assert Path(offer).read_bytes() == later.encode()
    answers[keys[0]] = later.encode()
    automatic.migrate_if_safe(member)
    assert member.run() == later


def test_a_liar_that_names_yet_another_successor_stops_nobody(six, answers, monkeypatch):
    async def fetch(*_):
        raise Superseded(None)

    monkeypatch.setattr(automatic, "fetch_run", fetch)
    answers[six[0].identity().key] = b"any"
    automatic.migrate_if_safe(six[1])
    assert not needs_migration(six[1])


def precommit(home):
    """As if it had been killed after its last vote for the next block."""
    with open_old(home, home) as old:
        height = old.blocks + 1
    with closing(Store(home.path)) as store:
        store.put("promises", msgpack.encode([height, 0, 0, 0, None, None, [], 0]))


@pytest.mark.parametrize("release", [3, 4, 5])
def test_a_voter_whose_vote_may_have_committed_a_step_neither_founds_nor_follows_before_it(homes, answers):
    precommit(voter := homes[2])
    with pytest.raises(Waits):
        automatic.migrate_if_safe(voter)
    level, later = forge(homes[0], 1)
    keys = [home.identity().key for home in homes[:2]]
    answers |= dict.fromkeys(keys, level.encode())
    with pytest.raises(Waits):
        automatic.migrate_if_safe(voter)
    answers |= dict.fromkeys(keys, later.encode())
    automatic.migrate_if_safe(voter)
    assert voter.run() == later


@pytest.mark.parametrize("release", [3, 4, 5])
@pytest.mark.parametrize("lie", [None, "block", "slice"])
def test_a_voter_that_died_in_its_vote_takes_one_members_certified_step(homes, answers, servers, lie):
    ahead, voter = homes[0], homes[2]
    while True:
        with open_old(voter, voter) as old:
            if old.steps < 21:
                break
        with closing(Store(voter.path)) as store:
            store.truncate(old.blocks)
    for pack in (packs := list(voter.packs.glob("aggregate*21*"))):
        pack.unlink()
    assert packs
    precommit(voter)
    with closing(Store(voter.path)) as store:
        store.put("promises", store.get("promises"))
        left_by_a_crash = {path: path.read_bytes() for path in voter.path.glob("ledger.sqlite*")}
    for path, data in left_by_a_crash.items():
        path.write_bytes(data)
    migrate(ahead)
    true, key = LastSteps(ahead, ahead.run()), ahead.identity().key

    def serve(name):
        blob, kind = true.serve(name), "block" if name[:20] == block_name(0)[:20] else "slice"
        if blob and lie == kind:
            return Blob.of(bytes(blob.data[:-1]) + bytes([blob.data[-1] ^ 1]))
        return blob

    answers[key], servers[key] = ahead.run_file.read_bytes(), serve
    if lie:
        with pytest.raises(Waits):
            automatic.migrate_if_safe(voter)
        with open_old(voter, voter) as old:
            assert old.steps == 20
    else:
        automatic.migrate_if_safe(voter)
        assert voter.run_blob().digest == ahead.run_blob().digest


def test_a_slow_member_holds_a_folder_for_one_turn_and_not_for_all_its_blocks(homes, servers, monkeypatch):
    ahead, voter = homes[0], homes[2]
    with closing(Store(voter.path)) as store:
        store.truncate(store.height() - 2)
    migrate(ahead)
    true, contact, clock = LastSteps(ahead, ahead.run()), Contact(ahead.identity().key, ""), [0.0]

    def serve(name):
        clock[0] += 61 * (name[:20] == block_name(0)[:20])
        return true.serve(name)

    servers[contact.key] = serve
    monkeypatch.setattr("time.monotonic", lambda: clock[0])
    with open_old(voter, voter) as old:
        before = old.blocks
    assert asyncio.run(last_blocks.fetch_last_blocks(voter, old, b"", [contact]))
    with open_old(voter, voter) as old:
        assert old.blocks == before + 1


@pytest.mark.parametrize("references", range(4))
def test_the_migration_of_an_unlike_processor_is_not_followed_and_the_cure_is_named(
    homes, answers, capsys, references
):
    migrate(member := homes[0])
    own = replace(member.run(), task=replace(member.run().task, arithmetic="plain"))
    member.save_run(own.encode())
    other = replace(own, calibration=replace(own.calibration, references=(bytes([references]),)))
    answers |= {home.identity().key: other.encode() for home in homes[1:]}
    automatic.migrate_if_safe(member)
    assert member.run() == own and 'arithmetic = "float64"' in capsys.readouterr().out


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each measures its own references")
@pytest.mark.parametrize("release", [3])
def test_unlike_processors_migrate_a_plain_run_alike(released, monkeypatch):
    one, other = (Home(released / "custom" / "peers" / str(number)) for number in range(2))
    shutil.rmtree(other.path)
    shutil.copytree(one.path, other.path)
    migrate(one)
    monkeypatch.setattr("swarmgrad.tasks.founding.calibrate._own_rounding", lambda: bytes(32))
    migrate(other)
    assert one.run_blob().digest == other.run_blob().digest


def test_a_voter_that_follows_nobody_at_its_own_step_tells_its_owner_to_migrate_too(homes, answers, capsys):
    precommit(homes[2])
    with pytest.raises(Waits):
        automatic.migrate_if_safe(homes[2])
    assert "every member with the latest step" in "".join(capsys.readouterr())


def test_members_with_different_compressors_found_the_same_run(released, monkeypatch):
    one, other = (Home(released / "text" / "peers" / str(number)) for number in range(2))
    migrate(one)
    monkeypatch.setattr(zlib, "compress", partial(zlib.compress, level=1))
    migrate(other)
    assert one.run_blob().digest == other.run_blob().digest
    assert batches.inherited(one.run(), one.run().origin.state["returned"])


@pytest.mark.parametrize("size", [1, 65_535, 65_536, 200_000])
def test_any_zlib_reads_a_migrations_stream(size):
    data = random.Random(size).randbytes(size)
    assert zlib.decompress(same_everywhere(data)) == data
