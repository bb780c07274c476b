/* One float at a time: the reference that the tests hold the other builds to. */
#define WIDTH 1
#define NAME "scalar"
#define KERNELS scalar_kernels
#include "build.h"
