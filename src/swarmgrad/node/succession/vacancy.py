"""Whether a folder without a run may become a peer's, which replaces and deletes files in it as it likes."""

import re
from contextlib import suppress
from pathlib import Path

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home

_NEVER_TOUCHED = re.compile(r"\..*|lost\+found|.*\.(log|out)")
"""Hidden files, what a fresh volume comes with, and a file to which the shell sends the command's output."""
_AMONG_SHARDS = re.compile(r"\..*|drafts|[0-9a-f]{64}.*")


def require_no_foreign_files(home: Home) -> None:
    """The folder may hold only a key from a backup, or what a peer or an interrupted command has left."""
    if _has_been_a_peers(home):
        return
    foreign = (path.name for path in home.path.iterdir() if not _is_harmless(home, path))
    if name := min(foreign, default=None):
        raise UserError(
            f"{home.path} holds files that are not a peer's, such as {name!r}, and a peer could replace "
            f"them: give --home a new or empty folder, such as {home.path / 'peer'}"
        )


def _has_been_a_peers(home: Home) -> bool:
    with suppress(UserError):
        home.settings()
        if b'"contacts"' in home.settings_file.read_bytes():  # An owner's `{}` is valid too.
            return True
    return home.key_file.is_file() and (home.packs.is_dir() or home.events_file.is_file())


def _is_harmless(home: Home, path: Path) -> bool:
    if path == home.shards and path.is_dir():
        return all(_AMONG_SHARDS.fullmatch(shard.name) for shard in path.iterdir())
    return path in (home.key_file, home.code_file) or bool(_NEVER_TOUCHED.fullmatch(path.name))
