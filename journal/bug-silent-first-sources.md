# A restarted peer waits 27 s if its first sources are silent

**Found by** the project's own records (K45), in [download-timeouts.md](download-timeouts.md).

**How it showed.** With 15% hostile that is one start in 44.

**Cause.** A new process has timed no transfer.

**Open.** It still shows in the simulator. A restarted peer that lacks six pieces, and loses the answers to its first two requests, catches up after 27.1 s. Six seeds all took over 10 s.

No fix has been tried. The likely one is to treat all of a new process's first requests as a lone one is treated: while no piece has come, ask another source for one of them after a second. A slow link would then carry a piece or two twice.

**Test.** `test_a_download_soon_turns_from_two_silent_first_sources` in `tests/faults/test_downloads.py` is expected to fail. It allows 10 s.
