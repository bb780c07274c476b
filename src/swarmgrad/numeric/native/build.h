/* One build of all the kernels. The including file defines WIDTH, NAME and KERNELS. */
#include "hashing.h"
#include "inputs.h"
#include "mixing.h"
#include "update.h"
#include "wholes.h"

const Kernels KERNELS = {NAME, encode, mix, decode, project, aggregate, length_of, update,
                         leaves, nodes, checksum, wholes};
