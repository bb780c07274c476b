# A model whose gradients grow stopped learning

**Found by** an independent test of training against plain PyTorch (T4).

**How it showed.** A matrix factorization under SGD began with factors of 0.0001. The run succeeded with a loss of 4.8, where PyTorch reached 0.000002.

**Cause.** No radius could exceed 100 times the first one, so every honest gradient beyond that was cut.

**Fix.** From revision 2 the cap is 10^12 times the first radius, in stored runs too, and only keeps the numbers finite. It was never what held liars back: the loudest third of the members do not count, and one column's word widens a radius by a quarter at most. The tests of those rules have always run without a cap in reach.

**Cost.** If the committees of one column are captured in two layouts in a row, that slice's radius can rise by a quarter in each step of the second, where it stopped at 100 times the first.

**Test.** `test_a_radius_follows_gradients_that_grow_ten_thousand_times`.
