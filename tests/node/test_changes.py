"""What a member is told of a successor or an amendment."""

import pytest
from msgspec import UNSET, Struct
from msgspec.structs import asdict, replace

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.succession.changes import changed_settings, flaws
from swarmgrad.numeric.specs import Group, Span, TensorSpec
from swarmgrad.protocol.types.run import ROOT_BYTES, Dataset, Origin


def test_the_data_is_called_new_only_if_what_is_trained_on_differs():
    run, dataset = Simulation([Profile()]).run, Dataset(bytes(ROOT_BYTES), 10, 10, 0)

    def told(before, after):
        old, new = (replace(run, task=replace(run.task, shards=s, dataset=d)) for s, d in (before, after))
        return list(changed_settings(old, new))

    one, other = (bytes(32),), (bytes([1]) * 32,)
    assert told((one, dataset), (one, dataset)) == []
    assert told((one, None), (other, None)) == ["the data is new"]
    assert told((one, dataset), (one, replace(dataset, batches=11))) == ["the data is new"]
    smaller = told((one, dataset), (one, replace(dataset, batch_bytes=2)))
    assert smaller == ["the data is new", "a batch's size in bytes: 10 becomes 2"]
    assert told((one, dataset), (one, replace(dataset, parts=5)))[1:] == ["a batch's parts: 1 becomes 5"]
    (line,) = told((one, dataset), (other, dataset))
    assert line.startswith("the batches are the same")


OPTIMIZER = """
    name learning_rate momentum beta2 epsilon weight_decay warmup_steps decay_steps final_rate_share nesterov
    short_momentum muon_gain schedule cooldown_steps momentum_schedule decay_vectors groups clip_norm
    average_decay spans flags unlike_rows tuned_rounds brakes
"""
SHOWN = {
    "": "name seed steps inviter",
    "optimizer.": OPTIMIZER,
    "task.local_optimizer.": OPTIMIZER,
    "task.": """
        name options shards code_digest local_steps validation_steps tensors fixed_shards portable_initial
        lenient arithmetic dataset keeps_modes configuration decides_in_float32 revised sorts_listings
        strict skips_idle
    """,
    "calibration.": "floats trainable radius initial_loss",
    "precision.": "input_bits slice_bits",
    "rules.": """
        slack least_signers admission sign_ups_per_day min_peers planned_peers max_invitations hostile_percent
        expiry_days aggregation aggregation_digest checkpoint_steps mesh_peers sources max_left_out
        open_ended
    """,
    "rules.workload.": "step_batches job_batches total_batches",
    "origin.": "radii",
}
DERIVED = {
    "": "format revision checkpoint founders",
    "calibration.": "initial_digest",
    "origin.": """
        run_id step ancestors banned former newcomers counted invited admitted credit convictions
        amends data_since
    """,
    "origin.place.": "next returned left_out first_left_out remainder",
}
EXEMPT = {
    "": "libraries step_seconds nonce expected_peers",
    "task.": """
        script_optimizer counts_gradients obstacle folder_bytes data_bytes plain_bytes variables names_read
        needed_files tables
    """,
    "calibration.": "references examples small_references radius_floor radius_cap",
    "origin.": "absent names batches",
}
OTHER_VALUES = {
    "schedule": "cosine",
    "momentum_schedule": ((0.0, 0.5),),
    "groups": (Group(("*",), 9.0),),
    "spans": (Span(1, decays=False), Span(1 << 20)),
    "flags": ((0, 1),),
    "references": (b"other",) * 99,
    "tensors": (TensorSpec("other", (1,), "trained"),),
    "dataset": Dataset(bytes(ROOT_BYTES), 10, 10, 0),
}


def names(tables):
    return {title + name for title, table in tables.items() for name in table.split()}


def fields(record, prefix=""):
    for name, value in asdict(record).items():
        yield from (
            fields(value, f"{prefix}{name}.") if isinstance(value, Struct) else [(prefix + name, value)]
        )


def edited(record, path, value):
    name, _, rest = path.partition(".")
    return replace(record, **{name: edited(getattr(record, name), rest, value) if rest else value})


def other_than(value):
    if isinstance(value, int | float) and not isinstance(value, bool):
        return 10**12
    return {str: "other", bytes: b"other", tuple: (b"other",), dict: {"other": 1}}.get(type(value), not value)


@pytest.fixture(scope="module")
def runs():
    """A run of rounds, and a successor that changes nothing."""
    run = Simulation([Profile()], options={"floats": 64, "local_steps": 2}).run
    run = edited(edited(run, "task.configuration", (("a.toml", b"a"),)), "calibration.initial_loss", 1.0)
    return run, replace(run, origin=Origin(bytes(32), 0))


def test_each_field_of_a_run_is_shown_derived_or_exempt(runs):
    old, new = runs
    assert not list(changed_settings(old, new))
    assert dict(fields(new)).keys() == names(SHOWN) | names(DERIVED) | names(EXEMPT), "class any new field"
    others = {path: OTHER_VALUES.get(path.split(".")[-1], other_than(value)) for path, value in fields(new)}
    shown = {path for path, value in others.items() if any(changed_settings(old, edited(new, path, value)))}
    assert shown == names(SHOWN)


@pytest.mark.parametrize("name", ["flags", "spans"])
def test_a_successor_with_what_no_founding_derives_is_refused(runs, name):
    old, new = runs
    assert not list(flaws(old)) and name in next(flaws(edited(new, f"optimizer.{name}", OTHER_VALUES[name])))


def test_a_radius_that_would_freeze_the_model_is_shown(runs):
    (line,) = changed_settings(runs[0], edited(runs[1], "calibration.radius", 1e-8))
    assert "radius goes from" in line


@pytest.mark.parametrize(
    ("path", "was", "becomes"),
    [
        ("task.variables", (), None),
        ("task.variables", (b"a",), (b"a", b"b")),
        ("task.needed_files", ("a.toml",), ()),
        ("calibration.references", (b"a",), ()),
        ("calibration.small_references", (b"a",), ()),
        ("calibration.examples", (8, b"a"), (0, b"")),
    ],
)
def test_a_weaker_test_of_machines_is_shown(runs, path, was, becomes):
    old = edited(runs[0], path, was)
    assert not list(changed_settings(old, edited(runs[1], path, was)))
    (line,) = changed_settings(old, edited(runs[1], path, becomes))
    assert path in line


def test_no_setting_covers_another():
    old = Simulation([Profile()]).run
    new = edited(edited(old, "task.local_optimizer", old.optimizer), "optimizer.learning_rate", 77.25)
    assert any("77.25" in line for line in changed_settings(old, new))
    new = edited(
        edited(old, "task.name", "other:task"), "task.options", old.task.options | {"name": "synthetic"}
    )
    assert any("other:task" in line for line in changed_settings(old, new))


def test_another_pretrained_model_is_not_passed_off_as_new_data(runs):
    old = edited(edited(runs[0], "task.name", "hf"), "task.shards", (b"model", b"held out", b"index"))
    new = edited(edited(old, "task.dataset", OTHER_VALUES["dataset"]), "task.shards", (b"model", b"a", b"b"))
    assert list(changed_settings(old, new)) == ["the data is new"]
    assert "model" in " ".join(changed_settings(old, edited(new, "task.shards", (b"other", b"a", b"b"))))


def test_a_late_point_of_a_schedule_is_shown(runs):
    points = tuple((1000.0 * step, 1.0) for step in range(20))
    old, new = (edited(runs[0], "optimizer.schedule", (*points, (1e5, last))) for last in (0.1, 77.25))
    (line,) = changed_settings(old, new)
    assert "(100000.0, 0.1)" in line and "(100000.0, 77.25)" in line


def test_a_setting_that_founding_turns_on_or_that_was_unset_is_told_in_words():
    run = Simulation([Profile()]).run
    old = replace(run, task=replace(run.task, revised=UNSET, arithmetic=None))
    new = replace(run, task=replace(run.task, revised=True, arithmetic="exact"))
    assert list(changed_settings(old, new)) == [
        "task.arithmetic: unset becomes 'exact'",
        "its task gets the corrections of newer runs to smaller batches, averages and experts",
    ]
