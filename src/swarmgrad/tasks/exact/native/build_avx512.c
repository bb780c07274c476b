#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

BEGIN_TARGET("avx512f,avx512bw,avx512dq,avx512vl")
#define WIDTH 16
#define NAME "avx512"
#define BUILD avx512_build
#define X86(name) _mm512_##name
#define DOT_PAIRS(a, b) _mm512_madd_epi16((__m512i)(a), (__m512i)(b))
#include "build.h"
END_TARGET
#endif
