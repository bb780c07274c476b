# A volunteer could build the task from another configuration file

**Found by** an independent test of the clients and connectors.

**How it showed.** By reading: a file that a task reads while it is built was compared with nothing, so a setting that matters only in some batches would get its peer banned.

**Cause.** Files were watched only during gradients.

**Fix.** The run file has the name and digest of each JSON, YAML, TOML, INI or Gin file that the founder's task read from around its code. A peer that reads other contents under that name does not start. Refusing all such reads was dropped, since scripts load tokenizers and weights then.

**Limits.** Other kinds of file, those elsewhere, and those that native code opens are covered only by the machine's test.

**Test.** `tests/tasks/test_other_machines.py`, `test_a_volunteer_with_another_configuration_file_is_refused`.
