"""Every function that deletes, replaces or moves stored bytes is listed here, with why it may.

A new one fails this test. journal/deleting-files.md has the rule that it must keep.
"""

import ast
from pathlib import Path

import pytest

SOURCE = Path(__file__).parents[1] / "src" / "swarmgrad"
CALLS = {
    "unlink", "rmtree", "rmdir", "removedirs", "rename", "renames", "truncate", "ftruncate",
    "write_bytes", "write_text", "write_whole", "write_durably",
    "delete_packs", "prune", "prune_to", "backup",
}  # fmt: skip
OF_MODULES = {"os.remove", "os.replace", "os.O_TRUNC", "shutil.move", "shutil.copy", "shutil.copyfile"}

# What a peer has saved. The journal gives the evidence for each.
SAVED = {
    "node/compute/history": "_pass_old_damage _find_damage",
    "node/compute/horizon": "advance",
    "node/compute/leftovers": "prune",
    "node/compute/upkeep": "_prune",
    "node/inspect/repairing": "repair",
    "node/storage/overflow": "write_out _delete prune delete_packs",
    "node/storage/packs": "__init__ _take_back write _drop_parts_of delete _set_aside _drop_stray "
    "delete_spares _keep_spare",
    "node/storage/records": "_rebuild prune truncate _looks_sound _private_copy",
    "node/storage/rescue": "open_or_rescue _take_back _copied _salvage _delete _move",
    "node/storage/shelf": "_trim _note_doubt _store _drop",
    "node/storage/store": "begin_at prune truncate",
    "node/migration/from_format3": "prune",
    "node/migration/from_formats4to6": "prune",
    "node/succession/room": "make_room",
    "node/succession/source": "prune",
}
# The event log, which is kept to a size.
LOG = {
    "node/events": "summarize _turn_over",
    "node/storage/long_log": "trim_log",
}
# A run's files change their folder and none goes, or an unfinished draft of that is cleared.
MOVED = {
    "node/succession/swap": "exclusive vacant share_shards swap take_up install _move_store _finish",
}
# A file of the product's own, from what is in memory, or a mark that holds no data.
WRITTEN_WHOLE = {
    "cli/enrolment": "_prepare",
    "cli/exporter": "remember_order",
    "cli/pause": "run",
    "cli/resume": "run",
    "node/amending/answers": "save_answers mark_joined offering",
    "node/bookmark": "renew _write",
    "node/breaks": "_count",
    "node/home": "mark_running report_trouble save_key save_run save_settings",
    "node/inspect/inventory": "take",
    "node/marks": "check_room _prove forfeit retire _write_inner _note_inode _write_outers _write_outer "
    "_sweep",
    "node/net/answered": "__init__",
    "node/net/backoff": "save",
    "node/setup/invitations": "draw_code",
    "node/setup/register": "editing",
    "node/storage/files": "write_durably write_whole",
    "node/storage/numbers": "write_number",
    "tasks/custom/times": "_save",
}
# What a command was asked to make.
OUTPUT = {
    "cli/export": "_write",
    "cli/exporter": "_read_progress _give_up _save _run",
    "lab/local/report": "write_report",
    "node/storage/drafts": "atomically _fill _replace",
    "tasks/builtin/hf_files": "write_files",
    "tasks/model_card": "write",
    "tasks/shards": "write_shards _put write_data regrouped _write finish",
}
# What the same process has made, a pipe or a terminal.
SCRATCH = {
    "node/amending/drafting": "drafts",
    "node/storage/borrowed": "give_back clear_leftovers _folder put drop",
    "node/storage/mapped": "zeros",
    "node/storage/uncached": "finish",
    "tasks/custom/folder": "__init__ _write",
    "tasks/custom/outside": "_audit",
    "tasks/founding/loop_recorder": "main",
    "tasks/founding/scratch": "confine",
    "tasks/twin_process": "_answer",
    "terminal": "confirm",
}
# A lab's own swarm, and the faults that it was told to cause.
LAB = {
    "lab/local/faults": "lose_disk _transfer _copy _truncate _corrupt _order",
    "lab/local/swarm": "vouch _found _locked _save_plan open_swarm",
    "lab/simulator/world": "_react",
}


def destroys(node):
    if isinstance(node, ast.Attribute):
        return node.attr in CALLS or ast.unparse(node) in OF_MODULES
    if isinstance(node, ast.Name):
        return node.id in CALLS and isinstance(node.ctx, ast.Load)
    if isinstance(node, ast.Constant):
        return isinstance(node.value, str) and node.value.startswith(("DELETE FROM", "DROP TABLE"))
    if isinstance(node, ast.Call):
        name, words = ast.unparse(node.func), [getattr(each, "value", None) for each in node.args]
        is_path = name.endswith(".replace") and len(node.args) == 1 and not node.keywords
        return is_path or (name.endswith("open") and any(word in ("w", "wb", "r+b") for word in words))
    return False


def functions(body):
    for node in body:
        if isinstance(node, ast.ClassDef):
            yield from functions(node.body)
        else:
            yield getattr(node, "name", "module"), node


def places():
    for path in sorted(SOURCE.rglob("*.py")):
        module = path.relative_to(SOURCE).with_suffix("").as_posix()
        for name, node in functions(ast.parse(path.read_text()).body):
            if any(map(destroys, ast.walk(node))):
                yield f"{module}:{name}"


def test_every_place_that_can_destroy_a_file_is_accounted_for():
    kinds = SAVED, LOG, MOVED, WRITTEN_WHOLE, OUTPUT, SCRATCH, LAB
    listed = {f"{module}:{name}" for kind in kinds for module in kind for name in kind[module].split()}
    assert sorted(set(places()) - listed) == []


@pytest.mark.parametrize(
    "line",
    ["path.unlink()", "map(os.remove, paths)", "draft.replace(path)", "open(path, 'wb')", "rmtree(path)"],
)
def test_the_search_sees_each_way_of_doing_so(line):
    assert any(map(destroys, ast.walk(ast.parse(line))))
