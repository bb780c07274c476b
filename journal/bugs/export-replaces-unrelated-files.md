# `export` replaced an unrelated file

**Found by** reading what commands do by default.

**How it showed.** Any file whose name ended in `.safetensors`, and any model under another name, was replaced without a word.

**Cause.** The check asked whether the file was a model, and not whose model it was.

**Fix.** Only an export of the same run, or of a run that it continues, is replaced without `--force`.

**Test.** `test_an_export_replaces_an_unrelated_file_only_if_forced` in `tests/cli/test_verify.py`.
