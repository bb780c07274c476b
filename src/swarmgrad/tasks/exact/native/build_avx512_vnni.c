#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

BEGIN_TARGET("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")
#define WIDTH 16
#define NAME "avx512_vnni"
#define BUILD avx512_vnni_build
#define X86(name) _mm512_##name
#define ADD_QUADS "vpdpbusd %2, %1, %0"
#include "build.h"
END_TARGET
#endif
