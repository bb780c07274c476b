# An unsorted listing turned away peers with another file system

**Found by** an independent test of training against plain PyTorch (T7).

**How it showed.** A data set took its files from `os.listdir`. A volunteer with the founder's very files was told to get them.

**Cause.** Each peer unpacks the files on its own disk, which lists them in an order of its own.

**Fix.** While the code of a new run's task runs, `os.listdir` and `os.scandir` sort by name, and so do `glob`, `os.walk` and `Path.iterdir`. Stored runs and their successors are left alone, since their classes may be numbered by a listing. A library that lists a folder in C is not covered.

**Test.** `test_a_script_finds_files_in_the_order_of_their_names`.
