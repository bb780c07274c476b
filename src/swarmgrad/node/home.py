"""A peer's folder: its key, the run file and its own settings."""

import os
import secrets
import tempfile
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import DiskError, UserError
from swarmgrad.node.sectors import read_whole
from swarmgrad.node.settings import FORMAT, Settings
from swarmgrad.node.storage.files import disk_errors, lock_directory, sync_directory, write_durably
from swarmgrad.protocol.types.run import Run, decode_run

TROUBLE_BYTES = 512
_KEY_PREFIX = f"swarmgrad-key-{FORMAT}"


@dataclass(frozen=True)
class Home:
    path: Path

    @property
    def key_file(self) -> Path:
        return self.path / "key"

    @property
    def run_file(self) -> Path:
        return self.path / "run.bin"

    @property
    def settings_file(self) -> Path:
        return self.path / "settings.json"

    @property
    def events_file(self) -> Path:
        return self.path / "events.jsonl"

    @property
    def pid_file(self) -> Path:
        return self.path / "pid"

    @property
    def trouble_file(self) -> Path:
        """Why the running peer is not working. It has a fixed size, since a full disk stops the log."""
        return self.path / "trouble"

    @property
    def pause_file(self) -> Path:
        """The peer takes a break while it exists."""
        return self.path / "paused"

    @property
    def usage_file(self) -> Path:
        """This month's upload."""
        return self.path / "usage.json"

    @property
    def exports_file(self) -> Path:
        """Where `--export-every` has last written."""
        return self.path / "export-order.json"

    @property
    def code_file(self) -> Path:
        """Random bytes, while a key that has lost its folder waits for a new line or for its block."""
        return self.path / "code"

    @property
    def packs(self) -> Path:
        return self.path / "packs"

    @property
    def shards(self) -> Path:
        return self.path / "shards"

    def _read(self, path: Path) -> bytes:
        try:
            return read_whole(path)
        except (FileNotFoundError, NotADirectoryError):
            raise UserError(f"{self.path} is not a peer's folder: it has no {path.name}") from None

    def locked(self) -> AbstractContextManager[None]:
        """Takes the lock that a running peer holds on its packs, for a command that changes the folder."""
        owner = self.key_file.stat().st_uid if os.geteuid() == 0 and self.key_file.exists() else 0
        if owner and owner != self.owner_of_new_files():
            raise UserError(
                f"{self.path} belongs to user {owner}, whose peer could not use files that root writes: "
                f"run this with `sudo -u '#{owner}'`, or take the folder over with `chown -R`"
            )
        taken = f"a peer is running in {self.path}: stop it, or choose another --home"
        return lock_directory(self.packs, taken) if self.packs.is_dir() else nullcontext()

    def owner_of_new_files(self) -> int:
        """A network drive may give root's files to another user, and then the key too."""
        with suppress(OSError), tempfile.TemporaryFile(dir=self.path) as file:
            return os.fstat(file.fileno()).st_uid
        return os.geteuid()

    @disk_errors()
    def mark_running(self) -> None:
        self.pid_file.write_text(f"{os.getpid()}\n")
        self.trouble_file.write_bytes(b" " * TROUBLE_BYTES)

    def report_trouble(self, reason: str) -> None:
        with suppress(OSError), self.trouble_file.open("r+b") as file:
            file.write(reason.encode(errors="backslashreplace")[:TROUBLE_BYTES].ljust(TROUBLE_BYTES))

    def trouble(self) -> str:
        with suppress(OSError):
            return self.trouble_file.read_text("utf-8", "replace").strip()
        return ""

    @disk_errors()
    def create_identity(self, seed: bytes | None = None) -> Identity:
        """Make a key unless there is one."""
        self.path.mkdir(parents=True, exist_ok=True)
        if not self.key_file.exists():
            self.save_key(seed or secrets.token_bytes(32))
            with suppress(PermissionError):
                sync_directory(self.path.parent)
        return self.identity()

    def save_key(self, seed: bytes) -> None:
        write_durably(self.key_file, f"{_KEY_PREFIX} {seed.hex()}\n".encode(), 0o600)

    def identity(self) -> Identity:
        words = self._read(self.key_file).decode("utf-8-sig", "replace").split()
        if self.key_file.stat().st_mode & 0o077:
            raise UserError(
                f"other users can read your key: run `chmod 600 {self.key_file}`, and if that changes "
                "nothing, as on a Windows drive under WSL, move the folder to a Linux file system"
            )
        try:
            prefix, seed = words
            if prefix == _KEY_PREFIX and len(seed) == 64:
                return Identity(bytes.fromhex(seed))
        except ValueError:
            pass
        raise UserError(f"{self.key_file} is not a key that this swarmgrad reads: restore it from a backup")

    def run_blob(self) -> Blob:
        """The run file, whose digest is the run's id."""
        return Blob.of(self._read(self.run_file))

    def run(self) -> Run:
        return decode_run(self._read(self.run_file))

    def save_run(self, data: bytes) -> None:
        write_durably(self.run_file, data)

    def settings(self) -> Settings:
        try:
            text = self._read(self.settings_file).decode("utf-8-sig")
            settings = msgspec.json.decode(text, type=Settings)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise UserError(f"{self.settings_file} is not valid: {error}") from error
        if settings.format != FORMAT:
            raise UserError(f"{self.settings_file} has format {settings.format}: upgrade swarmgrad")
        return settings

    def save_settings(self, settings: Settings) -> None:
        """A start that changes none of them needs no room."""
        data = msgspec.json.format(msgspec.json.encode(settings)) + b"\n"
        try:
            write_durably(self.settings_file, data, 0o600)
        except DiskError as error:
            if not (
                error.is_full and self.settings_file.exists() and self.settings_file.read_bytes() == data
            ):
                raise
