/* For any processor. The compiler uses SSE2 or NEON where they exist. */
#include "kernels.h"

#define WIDTH 4
#define NAME "portable"
#define BUILD portable_build

#ifdef __x86_64__
#include <emmintrin.h>
#define DOT_PAIRS(a, b) _mm_madd_epi16((__m128i)(a), (__m128i)(b))
#elif defined(__aarch64__)
#include <arm_neon.h>
#define DOT_PAIRS(a, b)                                                                                      \
    vpaddq_s32(vmull_s16(vget_low_s16((int16x8_t)(a)), vget_low_s16((int16x8_t)(b))),                        \
               vmull_high_s16((int16x8_t)(a), (int16x8_t)(b)))
#else
#define LOW_HALF(a) ((Ints)((Words)(a) << 16) >> 16)
#define DOT_PAIRS(a, b) (LOW_HALF(a) * LOW_HALF(b) + ((a) >> 16) * ((b) >> 16))
#endif

#include "build.h"
