# Classes that were numbered by a listing got other numbers (SC3)

**Found by** an independent test of scripts.

**How it showed.** With `classes = os.listdir(root)`, the export was right for 25% of the rows when the same script loaded it. The script's own checkpoint was right for all.

**Cause.** Peers list folders by name, so that they agree. The script alone gets the order of its disk.

**Fix.** If a build lists its data, `init` builds it again with every such listing backwards. It refuses the script unless both have the same rows in some order, and advises `sorted`. So a data set that merely finds its files in that order is accepted. Recording the organizer's order for all peers lost, because the same files would then be other data on another disk.

**Cost.** Such a script is built once more. One whose split depends on the order is refused too, and so is an unsorted one whose rows take over 30 s to read.

**Test.** `test_classes_that_are_numbered_by_a_listing_are_refused` in `tests/tasks/test_ordinary_scripts.py`.
