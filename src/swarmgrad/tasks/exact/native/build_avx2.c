#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

BEGIN_TARGET("avx2,fma")
#define WIDTH 8
#define NAME "avx2"
#define BUILD avx2_build
#define X86(name) _mm256_##name
#define DOT_PAIRS(a, b) _mm256_madd_epi16((__m256i)(a), (__m256i)(b))
#include "build.h"
END_TARGET
#endif
