/* One build of all the kernels. The including file defines WIDTH, NAME and KERNELS. */
#include "clipping.h"
#include "inputs.h"
#include "mean.h"
#include "update.h"

const Kernels KERNELS = {NAME, encode, clip, clip_alike, gap, decode, project, aggregate, update};
