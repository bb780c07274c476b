/* What the module and each build for a processor share. The Python files one folder up specify every result.
 */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

/* Takes the structure that cpu.py packed, whose fields are all 8 bytes wide. False means out of memory. */
typedef bool Kernel(const void *arguments, int threads);

enum {
    CURVE,
    TOTAL,
    DROP,
    EXP_SUMS,
    SCALED_EXP,
    PRODUCT,
    ATTEND,
    NORMALIZE,
    GATHER,
    ITERATE,
    EVALUATE,
    KERNEL_COUNT
};

typedef struct {
    const char *name;
    Kernel *kernels[KERNEL_COUNT];
} Build;

extern const Build portable_build, avx2_build, avx2_vnni_build, avx512_build, avx512_vnni_build;

/* One piece of a kernel's work. No result may depend on which thread does it. */
typedef void Job(const void *arguments, int64_t item, void *scratch);

/* Run `job` on each item, with `scratch_bytes` of aligned memory for each thread. */
bool share_out(Job *job, const void *arguments, int64_t items, size_t scratch_bytes, int threads);

static inline int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
static inline int64_t pieces(int64_t count, int64_t size) { return (count + size - 1) / size; }
static inline int64_t padded(int64_t count, int64_t size) { return pieces(count, size) * size; }
static inline void *allocate(size_t bytes) { return aligned_alloc(64, padded(bytes + 1, 64)); }

#if defined(__x86_64__) && !defined(__clang__) && __GNUC__ >= 11
#define HAS_AVX2_VNNI
#endif

/* Compile what lies between these two for more instructions than every processor has. */
#define PRAGMA(text) _Pragma(#text)
#ifdef __clang__
#define BEGIN_TARGET(features)                                                                               \
    PRAGMA(clang attribute push(__attribute__((target(features))), apply_to = function))
#define END_TARGET PRAGMA(clang attribute pop)
#else
#define BEGIN_TARGET(features) PRAGMA(GCC target(features))
#define END_TARGET
#endif
