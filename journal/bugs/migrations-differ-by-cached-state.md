# Members at one step can get different ids from `migrate`

**Found** while writing [the reader of format 6](../reading-format-6.md).

**Cause.** A migration takes the place in streamed data from the folder's last stored state. That is usually a cached one, and a member that has caught up has cached another block's than the others.

**Open.** Two such members found different runs with the same model, and one must then follow the other. Nothing is lost, and the manual has one member migrate. Using only the states of checkpoints would give one id, but would train many more batches twice, and would change the ids that 0.5.0 gives. Today only a member that has caught up gets another id. After that change, any two members who migrate with different releases would. No rule can give both the released ids and one id, since the other member's state is not in the folder. So it was not built. `test_members_at_one_step_migrate_alike_whichever_state_they_have_stored` in `tests/released/test_folders.py` is a strict expected failure.
