# A few refusing stand-ins stalled a long step for good

**Found by** a simulated run of 100 peers, of whom 15 reported no checks.

**How it showed.** One gradient lacked one check for over 150 s, until the run was stopped.

**Cause.** A leader asked the first free member of the line, and the next when that was overdue. After three calls a beat brought a new leader, which knew nothing of those and began again with the first.

**Fix.** A call lists all who still owe a result, and every member remembers the last one. A gradient whose stand-in has failed gets spares.

**Test.** `test_new_leaders_do_not_ask_the_same_stand_ins_in_vain` in `tests/faults/test_late_lines.py`.
