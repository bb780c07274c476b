# Four flooding neighbours escaped the bound on the processor

**Found by** an independent test of [that bound](floods-delay-restarts.md) (Z45), on real peers.

**How it showed.** Among 27 peers, four sent one victim statements of 360 kB. Its event loop took 0.76 of a core that other work also used. With one liar it took 0.31, and with none 0.01. Each was measured once, for 10 s.

**Cause.** A quarter of a processor is split among the busy neighbours, and one counted as busy only once it had outrun its share. While none was busy, each share was over a quarter. Four liars fill the processor before any of them gets that much, so none ever counted. The test's clock let all liars be heard at once.

**Fix.** A neighbour also counts as busy once it has used half a second more than its even part of the first half.

**Cost.** Honest neighbours that stay above their even part now count too, and then may save up less for a burst. That was not measured on a slow machine.

**Test.** `test_liars_who_fill_the_processor_between_them_are_held_to_a_third` in `tests/node/test_bounds.py`. Without the fix its liars get all of the processor.
