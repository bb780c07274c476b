# An idle newcomer is shown as catching up (US6)

**Found by** an independent test of organizing a small run.

**How it showed.** A friend joined a run with many [unused invitations](spare-invitations-idle-newcomers.md). Its peer had the latest step, yet `status` went on saying "starting (catching up)". The organizer saw only "joining".

**Cause.** `Log._on_block` in `node/overview/log.py` calls a peer behind at every block until it logs `resumed`. A newcomer without a seat does not log that.

**Open.** The state should follow from the step that the peer has applied. `test_an_idle_newcomer_with_the_latest_step_is_not_said_to_catch_up` in `tests/monitoring/test_misleading_reports.py` is expected to fail.
