"""A power cut on one machine: put each peer's folder back to what had been synced."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

RECORDS = ("events.jsonl", "output.log", "pid")
"""These are the checker's evidence, so they survive."""


class Power:
    def __init__(self, folder: Path) -> None:
        self.synced = folder / "synced"
        self.synced.mkdir()
        library, source = folder / "synced.so", Path(__file__).with_name("synced.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source], check=True)
        self.environment = {"LD_PRELOAD": str(library), "SYNCED_TO": str(self.synced)}

    def cut(self, home: Path) -> None:
        """Call this once no process uses `home`."""
        spared = dict(self._spared(home.stat().st_ino, home))
        for path in sorted(home.rglob("*")):
            if path.is_file() and path.name not in RECORDS:
                path.unlink()
        for path, content in spared.items():
            path.parent.mkdir(exist_ok=True)
            path.touch(0o600)
            path.write_bytes(content)
            # What is on the disk when the power returns is safe from the next cut.
            (self.synced / str(path.stat().st_ino)).write_bytes(content)
            (self.synced / f"{path.stat().st_ino}.pin").hardlink_to(path)
        for folder in (home, *(path for path in home.rglob("*") if path.is_dir())):
            lines = [f"{p.stat().st_ino} {'d' if p.is_dir() else 'f'} {p.name}\n" for p in folder.iterdir()]
            (self.synced / str(folder.stat().st_ino)).write_text("".join(lines))

    def _content(self, inode: int) -> bytes:
        path = self.synced / str(inode)
        return path.read_bytes() if path.exists() else b""

    def _spared(self, inode: int, folder: Path) -> Iterator[tuple[Path, bytes]]:
        for line in self._content(inode).decode().splitlines():
            number, kind, name = line.split(" ", 2)
            if kind == "f" and name not in RECORDS:
                yield folder / name, self._content(int(number))
            elif kind == "d" and name not in (".", ".."):
                yield from self._spared(int(number), folder / name)
