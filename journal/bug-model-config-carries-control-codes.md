# A model's `config.json` can write control codes to a volunteer's terminal

**Found by** an independent test of the volunteer's client (N10).

**How it showed.** A string in `rope_parameters` set the window's title, and forged a line that began with `swarmgrad:`.

**Cause.** `transformers` logs such values as they are, and only the founder silences it.

**Open.** No fix has been tried.

**Test.** `test_a_models_configuration_writes_no_control_codes` in `tests/node/test_limits.py` is expected to fail.
