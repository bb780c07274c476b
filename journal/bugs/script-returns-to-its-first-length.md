# A file without `[task]` cut a script back to the length of its first data

**Found by** an independent test of the operator's tools (J9), on 00a47b9d.

**How it showed.** More data took a run to 30,000 steps. A later file with only a rate took it back to 10,000, with the first schedule.

**Cause.** The length came from `script_optimizer`, which an amendment of the data does not renew. A successor read it too.

**Fix.** If the data has been amended, the script is built on the present shards and asked again.

**Cost.** One more build of the script.

**Test.** `test_a_script_keeps_the_length_of_its_present_data` in `tests/cli/test_amend_files.py`.
