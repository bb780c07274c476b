# A run whose model fitted its data could not be migrated

**Found by** an independent test of the migration. With a hinge loss at zero, `migrate` said that the task cannot learn. With a regression at a loss of 1e-15, it said that audits could not tell a lie from rounding. That shut out runs of format 3 and inexact rounds, and so their export. `init --from` refused the regression too.

**Cause.** `calibrate` judged the task by its gradients at the last step, which were zero or mere rounding.

**Fix.** If a trained model fails those checks, and its gradients are under a thousandth of the untrained model's radius, the checks and the radius are those of the untrained model. An exact task is spared only for gradients of zero, since it must repeat everywhere.

**Since then,** a plain task need repeat only on its own kind of processor. So by our reading, a model whose long gradients have come to hang on rounding is no longer refused. That was not run.

**Test.** `test_a_model_that_has_fitted_its_data_is_measured_where_it_began` in tests/tasks/test_calibrate.py.
