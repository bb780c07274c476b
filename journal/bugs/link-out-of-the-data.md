# A link in the data's folder sent a private file to every member

**Found by** a review of `init`.

**How it showed.** A link in a folder of data was followed wherever it led, and `init` did not mention it.

**Cause.** Links were followed for the sake of Hugging Face's cache, whose snapshots consist of them.

**Fix.** A link may lead only into the places that `data` names, or into the store of such a cache or of git-annex. The owner can name the link itself, or set `follow_links`.

**Test.** `test_a_link_out_of_the_data_is_followed_only_if_the_owner_asks` in `tests/tasks/test_data.py`.
