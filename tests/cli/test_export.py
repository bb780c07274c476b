"""What `export` writes is the run's model, whatever has happened to the run or to this machine."""

import shutil


def test_two_exports_of_one_step_are_the_same_file_and_leave_nothing_else(collective, cli, tmp_path):
    collective.found()
    (models := tmp_path / "models").mkdir()
    (models / "m.safetensors.swarmgrad-partial").mkdir()
    shutil.copy(__file__, models / "m.safetensors.swarmgrad-partial" / "draft")  # As a killed export leaves.
    contents = set()
    for _ in range(3):
        cli("export", collective.folder / "organizer", models / "m.safetensors")
        contents.add((models / "m.safetensors").read_bytes())
    assert len(contents) == 1
    assert [path.name for path in models.iterdir()] == ["m.safetensors"]
