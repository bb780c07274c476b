/* What the Python module may ask of the kernels. Each build_*.c compiles them for one kind of processor.
 *
 * All builds give the same bytes, because they use only integers and IEEE add, multiply, divide and square
 * root, and because the source fixes the order of every sum. Compile with -ffp-contract=off.
 */
#pragma once

#include <float.h>
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if defined(__FAST_MATH__) || FLT_EVAL_METHOD == 1 || FLT_EVAL_METHOD == 2
#error "this compiler's floats would differ from other peers': remove -ffast-math, or use a 64-bit machine"
#endif
#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "swarmgrad needs a little-endian processor"
#endif

enum { BLOCK = 128, KEY_BYTES = 8, STEP_BYTES = 2, MAX_BITS = 8 };

/* A vector is cut into runs of `width` floats, and run i is block i / columns of column i % columns.
 * `width` is BLOCK unless the vector is too short to give each column a whole block. */
typedef struct {
    int64_t floats, columns, width, blocks;
} Layout;

/* A packed slice is the key of its rounding noise, then for each block a step and BLOCK levels. */
typedef struct {
    uint8_t *bytes;
    int64_t column;
    int bits;
} Slice;

static inline int64_t packed_bytes(int64_t blocks, int bits) {
    return KEY_BYTES + blocks * (STEP_BYTES + BLOCK / 8 * bits);
}

/* The 2^bits levels lie one step apart, evenly around zero. Finer amounts are counted in ticks, of which
 * all the steps together have 2^TICK_BITS: few enough for exact products of 16-bit integers. */
enum { TICK_BITS = 13 };

static inline int ticks_per_step(int bits) { return 1 << (TICK_BITS - bits); }

/* The ticks from zero to the outermost levels. */
static inline int reach(int bits) { return ((1 << TICK_BITS) - ticks_per_step(bits)) / 2; }

/* For each number of bits, the table that rounding noise comes from. See noise.c. */
enum { NOISE_PERIOD = 1 << (TICK_BITS - 1) };
extern int16_t noise_tables[MAX_BITS][NOISE_PERIOD + BLOCK];
void fill_noise_tables(void);

/* The SplitMix64 generator, as a function of its counter. */
static inline uint64_t draw(uint64_t key, uint64_t counter) {
    key += counter * 0x9E3779B97F4A7C15u;
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9u;
    key = (key ^ key >> 27) * 0x94D049BB133111EBu;
    return key ^ key >> 31;
}

typedef struct {
    double spread, norm;
} Clipped;

/* The squared distance from the signed intervals, and the squared length that it is relative to. */
typedef struct {
    double outside, length;
} Gap;

/* A step's slices, and the factors that `project` found for them. */
typedef struct {
    Layout layout;
    const Slice *columns;
    const double *factors;
} Aggregate;

/* One step of the optimizer. It may move the parameters, the moments or both. */
typedef struct {
    Aggregate aggregate;
    int adamw; /* Or else SGD. */
    double rate, weight_decay, momentum, beta2, epsilon;
    int64_t step; /* Counts from 1. */
    int64_t trainable;
    float *before, *after; /* The parameters. `after` may be the same array, or NULL. */
    float *moments;        /* One word for each trainable float. See update.h. */
    int moves_moments;
} Update;

typedef bool Clip(const Layout *, const Slice *inputs, const int64_t *weights, int64_t count, double radius,
                  Slice result, Clipped *);

/* A slice that a kernel writes must hold its key already. `false` means that memory ran out. */
typedef struct {
    const char *name;
    void (*encode)(const Layout *, const float *vector, const Slice *columns);
    Clip *clip, *clip_alike;
    Gap (*gap)(const Layout *, const float *column, Slice input);
    void (*decode)(const Layout *, Slice, float *values);
    bool (*project)(const Layout *, const Slice *columns, double longest, double *factors);
    void (*aggregate)(const Aggregate *, float *vector);
    void (*update)(const Update *, int64_t start, int64_t stop, float *piece);
} Kernels;

extern const Kernels scalar_kernels, vector128_kernels, avx2_kernels, avx512_kernels;
