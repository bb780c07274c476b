"""Real peers with default disks outlive the organizer that gave them their data."""

import random
import shutil
from pathlib import Path


def test_after_new_data_members_restart_and_newcomers_join_without_the_organizer(collective):
    folder = collective.folder
    shutil.copy(Path(__file__).parents[2] / "examples" / "records.py", folder)
    for name in "old.bin", "new.bin":
        (folder / name).write_bytes(random.Random(name).randbytes(2048 * 641))
    collective.found(task={"name": "records:make", "data": [str(folder / "old.bin")]}, min_peers=4)
    lines = dict(zip("abcd", collective.invite(4), strict=True))

    def join(name, line):
        return collective.join(name, line, "--address", collective.address(), *["--any-data"] * (name != "d"))

    organizer, members = collective.join("organizer"), [join(name, lines[name]) for name in "abc"]
    for member in members:
        member.advances()
    for member in members:
        member.process.kill()
        member.wait()
    for path in folder.glob("[abc]/shards/006d6b6c00*"):
        path.unlink()  # A peer has no single batches if their shards came before its test.
    a, _, c = (collective.join(name) for name in "abc")
    c.advances()
    (edited := folder / "edited.toml").write_text(
        (folder / "run.toml").read_text().replace("old.bin", "new.bin")
    )
    collective.succeed("amend", edited, "--home", organizer.home)
    organizer.leave()
    assert "source of the data" in organizer.output
    assert "holds 41 of 41 shards" in collective.succeed("status", a.home)
    c.leave()
    collective.join("c").advances()
    join("d", collective.succeed("invite", "--renew", lines["d"], "--home", a.home).strip()).advances()
