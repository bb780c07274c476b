# Sound loops were refused for the ways in which they saved

**Found by** an independent test of scripts.

**How it showed.** `init` refused a sound loop that made a symbolic link to its newest checkpoint, touched a file, called `numpy.savez`, or imported `save_file` just before it saved.

**Cause.** The test of the loop turns the usual ways to save into nothing, and forbids any other write. Links and `touch` were not among those ways, and `save_file` only if it had been imported before the `yield`. A zip archive went to `/dev/null`, in which it could not seek. An error in the loop had just become a refusal.

**Fix.** Links and `touch` do nothing outside the test's folder, and the test imports safetensors itself. A file that is opened for both writing and reading is a nameless one in that folder.

**Cost.** Such a file takes room until it is closed. A loop that reads back what it has just saved outside that folder is still refused, and has to lose that line.

**Test.** `test_a_loop_that_saves_goes_on_and_leaves_its_owners_files_alone` in `tests/tasks/test_script_loop.py`.
