# A refuted pledge of an author that was out of the step spoiled reports and plans

**Found by** an independent test of the guards against liars, by reading. We showed it on a ledger's views, and not on real peers.

**How it showed.** An author can be benched or lose its place while its pledge is open. Once an interlude had refuted that pledge, each honest report that named the author was refused with all its other results. Without a place, every leader also raised `KeyError` as it planned.

**Cause.** Both took a refuted author for one of the exchange's own.

**Fix.** Such a result is skipped, and the rest of its report counts. An author without a place spoils no row.

**Cost.** None.

**Tests.** `test_a_report_counts_although_an_interlude_has_taken_out_one_of_its_authors` and `test_a_leader_plans_on_after_an_interlude_has_refuted_an_author_without_a_place`.
