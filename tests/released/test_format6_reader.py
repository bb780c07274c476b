"""The frozen reader of format 6 says of each stored folder what its release said."""

import sqlite3
from contextlib import closing
from hashlib import sha256
from pathlib import Path

import numpy as np
import pytest
from msgspec import msgpack, structs

from swarmgrad.errors import Invalid
from swarmgrad.node.formats.format6 import seals
from swarmgrad.node.formats.format6.amendments import RATES, Change, Data, Edition, versions
from swarmgrad.node.formats.format6.folder import Folder
from swarmgrad.node.formats.format6.records import Run
from swarmgrad.node.formats.records import convert
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.types.run import TaskSpec

RUNS = sorted(path.stem for path in Path(__file__).with_name("folders").glob("*.json"))


def opened(home):
    def initial(task):
        return Shelf(home / "shards").load_task(convert(task, TaskSpec)).initial()

    return closing(Folder(home, initial))


def place_of(given):
    return {"dealt_shards": given.dealt, "unused_batches": given.unused}


def check_model(model, said):
    assert (model.step, model.state_hash().hex()) == (said["step"], said["state_hash"])
    assert [sha256(array.tobytes()).hexdigest() for array in model.arrays] == said["arrays_sha256"]


def check_members(given, said):
    roll, everybody = given.roll, set(range(len(said["members"])))
    assert [[member.key.hex(), member.address] for member in roll.members] == said["members"]
    assert roll.banned == said["banned"]
    assert set(roll.former) == everybody.difference(said["on_roll"], said["banned"])
    # One stored ledger is a leaver's own. It ends at a step for which that member has still voted.
    left_at_the_end = {2} if said["away"] == [2] and said["step"] < said["last_step"] else set()
    present = (set(said["voters"]) - set(said["away"])) | left_at_the_end
    assert set(roll.absent) == set(said["on_roll"]) - present
    assert (roll.admitted, roll.invited, roll.counted) == (said["admitted"], said["invited"], said["counted"])
    assert given.credit == said["credit"]


@pytest.mark.parametrize("name", [*RUNS, "revision_1"])
def test_a_folder_hands_on_what_its_release_saw(name, unpack):
    for home, said in unpack(name).items():
        with opened(home) as folder:
            folder.check_ledger()
            model, run = folder.models.latest(), folder.versions[-1].run
            given = folder.hand_on(model.step)
            assert [folder.store.first(), folder.blocks] == said["heights"]
        check_model(model, said)
        check_members(given, said)
        assert (given.run_id.hex(), given.step) == (said["run_id"], said["step"])
        assert (run.steps, run.optimizer.learning_rate) == (said["last_step"], said["learning_rate"])
        assert given.data_since == said["data_since"]
        assert given.checked == said["checked"]
        assert given.marked == said["marked"]
        stored = said["last_stored_state"]
        if stored["step"] == 0:  # The release had dealt some shards, and used none of their batches.
            stored |= {"dealt_shards": 0, "unused_batches": []}
        if stored["step"] >= said["data_since"]:
            assert place_of(given) == {name: stored[name] for name in said["place"]}
            is_exact = stored["step"] == said["step"] or not run.task.dataset
            assert given.place_step == (None if is_exact else stored["step"])


def test_only_the_batches_of_the_steps_since_the_last_stored_state_are_dealt_again(unpack):
    (home, said), _ = unpack("streamed").items()
    with opened(home) as folder:
        given = folder.hand_on(folder.steps)
    place, true = place_of(given), said["place"]
    assert (given.place_step, given.step, place["dealt_shards"]) == (9, 12, true["dealt_shards"])
    assert set(place["unused_batches"]) >= set(true["unused_batches"])
    assert len(place["unused_batches"]) - len(true["unused_batches"]) == 3 * len(said["members"])


def test_data_that_no_stored_state_knows_begins_at_its_start(unpack):
    ((home, said),) = unpack("amended_data_late").items()
    with opened(home) as folder:
        given, (first, second) = folder.hand_on(folder.steps), folder.versions
        model = folder.models.latest()
    assert said["last_stored_state"]["step"] < second.after == 20
    assert (given.data_since, given.place_step, given.dealt, given.unused) == (20, 20, 0, [])
    assert first.run.task.dataset != second.run.task.dataset
    task = Shelf(home / "shards").load_task(convert(second.fields["task"], TaskSpec))
    assert np.isfinite(task.loss(model.parameters))


def test_an_earlier_step_is_handed_on_with_its_own_place_and_the_last_members(unpack):
    (home, said), _ = unpack("streamed").items()
    with opened(home) as folder:
        given = folder.hand_on(5)
    assert (given.step, given.place_step, given.dealt, given.unused) == (5, 0, 0, [])
    check_members(given, said)


def test_an_amendment_changes_a_scripts_local_rate_and_files(unpack):
    (home,) = unpack("script_rounds")
    (old,) = versions(run_file := (home / "run.bin").read_bytes(), [])
    rates = [0.5, *(old.fields["task"]["local_optimizer"][name] for name in RATES[1:])]
    data = Data(1, (bytes(32),), None, 700, 600, 500, 9.0)
    _, new = versions(run_file, [Edition(1, 4, msgpack.encode(Change(12, None, rates, data)))])
    before, after = convert(old.fields["task"], TaskSpec), convert(new.fields["task"], TaskSpec)
    assert after.local_optimizer == structs.replace(before.local_optimizer, learning_rate=0.5)
    assert after.data_shards == (before.shards[0], bytes(32))
    assert (after.data_bytes, after.plain_bytes, after.folder_bytes) == (700, 600, 4_000_000)
    assert (new.run.steps, new.data_since, new.fields["calibration"]["initial_loss"]) == (12, 4, 9.0)


def test_a_successor_names_its_ancestor_which_still_opens(unpack):
    (home,) = unpack("successor")
    (earlier,) = (home / "earlier").iterdir()
    with opened(home) as folder, closing(Folder(earlier)) as ancestor:
        ancestor.check_ledger()
        assert folder.hand_on(folder.steps).ancestors == ((ancestor.run_id, 10),)
        last, first = ancestor.models.latest(), folder.models.latest(10)
    assert [array.tobytes() for array in last.arrays] == [array.tobytes() for array in first.arrays]


def test_members_at_one_block_hand_on_the_same(unpack):
    def hand_on(home):
        with opened(home) as folder:
            return folder.hand_on(folder.steps), [array.tobytes() for array in folder.models.latest().arrays]

    source, volunteer = map(hand_on, unpack("streamed"))
    assert source == volunteer
    # The newcomer has cached the state of another block than the founder.
    founder, _, newcomer = map(hand_on, unpack("admitted"))
    assert founder == newcomer


def test_opening_changes_no_file(unpack):
    def contents():
        return {
            path: path.read_bytes() for path in home.rglob("*") if path.is_file() and "-shm" not in path.name
        }

    (home,) = unpack("amended_rate")
    before = contents()
    with opened(home) as folder:
        folder.hand_on(folder.models.latest().step)
    assert contents() == before


def execute(home, statement, *values):
    with closing(sqlite3.connect(home / "ledger.sqlite")) as database, database:
        assert database.execute(statement, values).rowcount


def damage_block(home, height):
    execute(home, "UPDATE ledger SET value = x'00' WHERE height = ?", height)


def damage_packs(home, pattern):
    paths = list((home / "packs").glob(pattern))
    assert paths
    for path in paths:
        path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))


def rewrite(home, height, change):
    """Changes a record, as a list of the block and its two certificates, and gives it a right checksum."""
    with closing(Store(home)) as store:
        block, *proofs = msgpack.decode(store.records(height, 1)[0])
        change(record := [msgpack.decode(block), *proofs])
        store.append(height, msgpack.encode([msgpack.encode(record[0]), *record[1:]]))


@pytest.fixture
def amended(unpack):
    """Its checkpoint is of step 32, and block 33 names its last stored state."""
    ((home, said),) = unpack("amended_rate").items()
    return home, said


def test_a_damaged_block_before_the_last_stored_state_loses_nothing(amended):
    home, said = amended
    damage_block(home, 7)
    with opened(home) as folder:
        check_model(model := folder.models.latest(), said)
        check_members(folder.hand_on(model.step), said)
        with pytest.raises(Invalid, match="record 7 of the ledger is damaged"):
            folder.check_ledger()


def test_a_later_damaged_block_ends_the_ledger_and_the_lost_steps_are_known(amended):
    home, said = amended
    damage_block(home, 42)
    with opened(home) as folder:
        assert (folder.damage, folder.blocks) == ((42, said["step"]), 41)
        assert folder.models.latest().step == folder.steps == 41


def test_a_ledger_that_has_lost_its_end_fails_the_check(amended):
    home, _ = amended
    execute(home, "DELETE FROM ledger WHERE height > 30")
    with opened(home) as folder, pytest.raises(Invalid, match="ends at block 30, but had reached block 4"):
        assert folder.models.latest().step == 30
        folder.check_ledger()


def test_without_any_stored_state_or_checkpoint_the_blocks_give_the_same(amended):
    home, said = amended
    damage_packs(home, "state.*")
    damage_packs(home, "checkpoint.*")
    with closing(Store(home)) as store:
        store.put("state-3", b"no state")
    with opened(home) as folder:
        check_model(model := folder.models.latest(), said)
        check_members(folder.hand_on(model.step), said)
        assert [version.run.optimizer.learning_rate for version in folder.versions] == [0.05, 0.02, 0.005]


def test_a_state_that_no_seal_names_is_not_believed(amended):
    home, said = amended
    damage_packs(home, "state.*")
    with closing(Store(home)) as store:
        state = msgpack.decode(store.get("state-3"))
        state["training"]["credit"] = np.full(4, 1e6).tobytes()
        store.put("state-3", msgpack.encode(state))
    with opened(home) as folder:
        check_members(folder.hand_on(folder.steps), said)
        with pytest.raises(Invalid, match="not the state that its block names"):
            folder.check_ledger()


def test_replay_stops_before_a_damaged_aggregate(amended):
    home, said = amended
    damage_packs(home, "aggregate.40.*")
    with opened(home) as folder:
        assert (folder.models.latest().step, folder.steps) == (39, said["step"])


def test_a_striped_checkpoint_needs_no_aggregate_from_before_its_first_stripe(unpack):
    ((home, said),) = unpack("striped").items()
    damage_packs(home, "aggregate.10.*")
    with opened(home) as folder:
        assert folder.models.first_stripe_step(12) == 10
        check_model(folder.models.latest(), said)
    damage_packs(home, "aggregate.11.*")
    with opened(home) as folder:
        assert folder.models.latest().step == 9


def test_a_replay_with_other_rates_does_not_pass(amended):
    home, _ = amended
    with opened(home) as folder, pytest.raises(Invalid, match="does not have its published state hash"):
        folder.versions.pop()
        folder.models.latest()


def set_step(record):
    record[0][5] += 1


def drop_signers(record):
    record[2][1] = b"\x01"


def drop_audit(record):
    record[1] = None


def swap_signatures(record):
    record[1][2], record[2][2] = record[2][2], record[1][2]


@pytest.mark.parametrize("height", [1, 20, 33, 46])
@pytest.mark.parametrize("change", [set_step, drop_signers, drop_audit, swap_signatures])
def test_a_block_that_its_voters_did_not_sign_is_refused(amended, height, change):
    home, _ = amended
    rewrite(home, height, change)
    with pytest.raises(Invalid, match=f"block {height} (has a forged certificate|lacks a quorum)"):
        Folder(home)


@pytest.mark.parametrize(
    ("signers", "sound"),
    [({0, 1, 2, 3, 5}, True), ({0, 1, 2, 3, 7}, True), ({0, 1, 5, 7}, False), ({0, 1, 2, 3, 4, 6}, False)],
)
def test_a_successors_first_block_may_be_signed_from_the_seats_that_its_census_kept(amended, signers, sound):
    """Of eight founders one is asleep and two have left, one of them since the census."""
    fields = msgpack.decode((amended[0] / "run.bin").read_bytes())
    origin = {
        "absent": [5],
        "former": [6, 7],
        "state": {"census": {"size": 7, "members": bytes([0b10111111])}},
    }
    run = convert(fields | {"founders": fields["founders"] * 2, "origin": origin}, Run)
    seats = seals.first_link(run, bytes(32)).seats(frozenset(signers))
    assert (signers <= seats and seals.is_quorum(signers, seats)) == sound


def test_the_ledger_of_another_run_file_is_refused(amended):
    home, _ = amended
    run_file = home / "run.bin"
    run_file.write_bytes(msgpack.encode(msgpack.decode(run_file.read_bytes()) | {"name": "another"}))
    with pytest.raises(Invalid, match="block 1 is misplaced"):
        Folder(home)


def test_a_pruned_ledger_is_refused_with_another_run_file_or_without_its_states(unpack):
    _, home = unpack("pruned")
    run_file = home / "run.bin"
    run_file.write_bytes(msgpack.encode(msgpack.decode(true := run_file.read_bytes()) | {"name": "another"}))
    with pytest.raises(Invalid, match="forged certificate"):
        Folder(home)
    run_file.write_bytes(true)
    damage_packs(home, "state.*")
    with closing(Store(home)) as store:
        store.put("state-3", b"")
    with pytest.raises(Invalid, match="the state that it began with is lost"):
        Folder(home)
