/* For any processor. The compiler uses SSE2 or NEON where they exist. */
#define WIDTH 4
#define NAME "vector128"
#define KERNELS vector128_kernels
#include "build.h"
