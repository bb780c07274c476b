#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx512f,avx512bw,avx512dq,avx512vl"))),                  \
                             apply_to = function)
#else
#pragma GCC target("avx512f,avx512bw,avx512dq,avx512vl")
#endif

#define WIDTH 16
#define NAME "avx512"
#define KERNELS avx512_kernels
#define WIDEN_BYTES(source) _mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)(source)))
#define PERMUTE(table, indexes) _mm512_permutexvar_ps((__m512i)(indexes), (__m512)(table))
#define LEAST(a, b) _mm512_min_epu32((__m512i)(a), (__m512i)(b))
#define MOST(a, b) _mm512_max_epu32((__m512i)(a), (__m512i)(b))
#define LOW_PRODUCTS(a, b) _mm512_mul_epu32((__m512i)(a), (__m512i)(b))
#define STREAM(target, source) _mm_stream_ps(target, _mm_load_ps(source))
#define END_STREAM _mm_sfence
#include "build.h"

#ifdef __clang__
#pragma clang attribute pop
#endif
#endif
