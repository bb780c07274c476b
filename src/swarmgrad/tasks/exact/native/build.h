/* Every kernel, for vectors of WIDTH floats. The file that includes this defines WIDTH, NAME, BUILD,
 * either DOT_PAIRS or ADD_QUADS, and X86, which names the intrinsics, if it has them. */
#include "attention.h"
#include "formulas.h"
#include "layers.h"
#include "pointwise.h"
#include "product.h"

const Build BUILD = {
    NAME, {curve, total, drop, exp_sums, scaled_exp, product, attend, normalize, gather, iterate, evaluate}};
