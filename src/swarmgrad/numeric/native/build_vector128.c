/* For any processor. The compiler uses SSE2 or NEON where they exist. */
#define WIDTH 4
#define NAME "vector128"
#define KERNELS vector128_kernels

#if defined(__x86_64__)
#include <emmintrin.h>
#define MULTIPLY_PAIRS(a, b) _mm_madd_epi16((__m128i)(a), (__m128i)(b))
#elif defined(__aarch64__)
#include <arm_neon.h>
#define MULTIPLY_PAIRS(a, b)                                                                                 \
    vpaddq_s32(vmull_s16(vget_low_s16((int16x8_t)(a)), vget_low_s16((int16x8_t)(b))),                        \
               vmull_high_s16((int16x8_t)(a), (int16x8_t)(b)))
#endif

#include "build.h"
