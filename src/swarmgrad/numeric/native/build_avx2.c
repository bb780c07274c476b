#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC target("avx2")
#endif

#define WIDTH 8
#define NAME "avx2"
#define KERNELS avx2_kernels
#define WIDEN_BYTES(source) _mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)(source)))
#define NARROW_WORDS(words)                                                                                  \
    _mm256_permutevar8x32_epi32(_mm256_shuffle_epi8((__m256i)(words), _mm256_set1_epi32(0x0C080400)),        \
                                _mm256_set1_epi64x(4LL << 32))[0]
#define PERMUTE(table, indexes) _mm256_permutevar8x32_ps((__m256)(table), (__m256i)(indexes))
#define LEAST(a, b) _mm256_min_epu32((__m256i)(a), (__m256i)(b))
#define MOST(a, b) _mm256_max_epu32((__m256i)(a), (__m256i)(b))
#define LOW_PRODUCTS(a, b) _mm256_mul_epu32((__m256i)(a), (__m256i)(b))
#define STREAM(target, source) _mm_stream_ps(target, _mm_load_ps(source))
#define END_STREAM _mm_sfence
#include "build.h"

#ifdef __clang__
#pragma clang attribute pop
#endif
#endif
