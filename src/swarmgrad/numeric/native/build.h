/* One build of all the kernels. The including file defines WIDTH, NAME and KERNELS. */
#include "hashing.h"
#include "inputs.h"
#include "lengths.h"
#include "mixing.h"
#include "update.h"
#include "vectors.h"
#include "wholes.h"

const Kernels KERNELS = {NAME, encode, mix, decode, slice_lengths, piece_lengths, aggregate, length_of, update,
                         leaves, nodes, checksum, all_within, add, wholes};
