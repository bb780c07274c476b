#include "kernels.h"

#ifdef HAS_AVX2_VNNI
#include <immintrin.h>

BEGIN_TARGET("avx2,fma,avxvnni")
#define WIDTH 8
#define NAME "avx2_vnni"
#define BUILD avx2_vnni_build
#define X86(name) _mm256_##name
#define ADD_QUADS "%{vex%} vpdpbusd %2, %1, %0"
#include "build.h"
END_TARGET
#endif
