# One bit in the initial parameters stopped an only member for good (DK7)

**Found by** an independent test of storage.

**How it showed.** The peer waited for ever, although it had sound checkpoints and its task could compute those parameters again.

**Cause.** It computed them only if their manifest was missing, which mending keeps. It never wrote a partial pack again.

**Fix.** It computes them whenever they cannot be loaded, and writes them whenever a piece is lacking.

**Test.** `test_an_only_member_computes_its_first_parameters_again_if_one_piece_is_lost` in `tests/node/test_engine.py`.
