# A hidden file was read through a link, and listed as left out

**Found by** an independent test of the fixes for data folders.

**How it showed.** A data folder held `.notes` and a link to it. `init` said that it had left `.notes` out as hidden, but trained on it and sent it to every member.

**Cause.** Each name was judged by itself, and the link's name was not hidden.

**Fix.** The link is still followed, since its owner put it there. `init` now lists the file as read through a link, and not as left out.

**Test.** `test_a_hidden_file_that_a_link_brings_in_is_not_reported_as_left_out` in `tests/tasks/test_data.py`.
