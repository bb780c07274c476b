# A peer took a folder with its owner's files, and deleted some (SC1)

**Found by** an independent test of scripts.

**How it showed.** `init --home .` in a project with its data in `files/` exited with 0. The peer then deleted `files/`, and `init` had replaced the project's `settings.json`. `join` did the same to a volunteer.

**Cause.** Any folder without `run.bin` counted as vacant.

**Fix.** A new peer's folder may hold only a key, what an interrupted command has left, hidden files and a log. A folder with a peer's valid settings, or with its key and its packs or log, is a peer's that has lost its run file. We chose a list of what may be there over a list of the names that a peer uses, since the latter would miss the next file that a peer writes. The cost is that `--home .` is refused even where nothing would have collided.

**An owner's `settings.json`,** found by an independent test of that fix. All of a peer's settings have defaults, so `{}` or `{"name": "resnet"}` was valid. The folder passed for a peer's, and `init` replaced the file. The settings must now also name `contacts`, as all that a peer writes do.

**Test.** `tests/node/test_vacancy.py`.
