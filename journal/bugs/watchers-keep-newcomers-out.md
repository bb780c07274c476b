# Over 256 watchers or strangers kept every newcomer out

**Found by** an independent test of admission (S4).

**How it showed.** Beside 300 idle watchers, an invited newcomer had no model after two minutes.

**Cause.** All visitors shared 256 places, and the oldest went. It called again at once, so that no link lasted for one piece of a download.

**Fix.** Applicants with a valid invitation keep up to half of the places, and a peer that is crowded out waits 2 to 6 s before it calls again. Evicting callers without a pass first was rejected: a newcomer is one until it has shown its pass, and among 255 watchers it would always be the one to go.

**Cost.** Those seconds. Whoever can make 128 valid applications, as anybody can in an open run, can take the kept places. Later applicants then fare like any visitor.

**Test.** `test_applicants_keep_half_of_the_places_however_many_others_call` and `test_visitors_that_are_crowded_out_do_not_come_back_at_once` in tests/node/test_visitors.py.
