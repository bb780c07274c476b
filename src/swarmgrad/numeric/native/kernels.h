/* What the Python module may ask of the kernels. Each build_*.c compiles them for one kind of processor.
 *
 * All builds give the same bytes, because they use only integers and IEEE add, multiply, divide and square
 * root, and because the source fixes the order of every sum. Compile with -ffp-contract=off.
 */
#pragma once

#include <float.h>
#include <math.h>
#include <stdatomic.h>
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

enum { BLOCK = 128, KEY_BYTES = 8, HEADER_BYTES = 4, FITTED_BITS = 2, MIN_BITS = 3, MAX_BITS = 8 };

enum { DIGEST = 32 }; /* The bytes of a hash, and of its key. */

/* Half a block, with a header of two bytes. */
enum { GROUP = BLOCK / 2 };

/* A vector is cut into runs of `width` floats, and run i belongs to piece i % pieces. See pieces.py.
 * A slice has `widest` blocks for each turn: one for each piece of its column, and perhaps one of padding. */
typedef struct {
    int64_t floats, columns, pieces, width, widest, blocks;
    uint64_t reciprocal; /* Of `widest`, times 2^62, and rounded up. */
} Layout;

/* A packed slice is the key of its rounding noise, then for each block two headers and BLOCK codes. */
typedef struct {
    uint8_t *bytes;
    uint16_t first, count; /* Its column's pieces. They are short, so that a slice fits in two registers. */
    int bits;
} Slice;

static inline Slice slice_of(const Layout *layout, uint8_t *bytes, int64_t column, int bits) {
    int64_t first = column * layout->pieces / layout->columns;
    return (Slice){bytes, first, (column + 1) * layout->pieces / layout->columns - first, bits};
}

/* The number of the run that a block holds, or -1 for padding, which is written as zeros and never read. */
static inline int64_t run_of(const Layout *layout, const Slice *slice, int64_t block) {
    int64_t turn = (int64_t)((__uint128_t)block * layout->reciprocal >> 62);
    int64_t place = block - turn * layout->widest;
    return place < slice->count ? turn * layout->pieces + slice->first + place : -1;
}

static inline int64_t column_of(const Layout *layout, int64_t run) {
    return (uint32_t)((run % layout->pieces + 1) * layout->columns - 1) / (uint32_t)layout->pieces;
}

static inline int64_t packed_bytes(int64_t blocks, int bits) {
    return KEY_BYTES + blocks * (HEADER_BYTES + BLOCK / 8 * bits);
}

/* Logarithms are integers, with this many to a doubling. */
enum { OCTAVE = 1 << 23 };

/* A logarithm is counted like a float's bits: OCTAVE for each doubling, from 127 octaves at 1. */
#define POWER(exponent) ((127 + (exponent)) * OCTAVE)

/* Smaller values count as zero, and larger ones are cut. No packed value is under SMALLEST_READ or over
 * 2^52, so products neither overflow nor turn subnormal, which is slow on some processors. */
enum { SMALLEST = POWER(-50), LARGEST = POWER(40), SMALLEST_READ = POWER(-62), NOT_FINITE = POWER(128) };

/* The first byte of a group's header counts its top from SMALLEST in these strides. */
enum { TOP_CODES = 256, TOP_STRIDE = 3 * OCTAVE / 8 };

static inline uint32_t float_bits(float value) {
    uint32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

static inline float bits_float(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

/* One of a code's bits is the sign. */
static inline int highest_level(int bits) { return (1 << (bits - 1)) - 1; }

/* From the second byte of a group's header. */
static inline int lowest_level(uint32_t code) { return !(code & 1); }

/* A group's span is the distance from its lowest level to its highest. The codes are spans from half an
 * octave to 124 octaves, at most 6% apart. */
enum { SPAN_CODES = 128, SPAN_BITS_BASE = (127 + 22) << 23, SPAN_SHIFT = 19 };

static inline float span_of(uint32_t code) { return bits_float(SPAN_BITS_BASE + (code << SPAN_SHIFT)); }

/* The step between a group's levels, and the offset from its top at which a reader puts level 0. */
typedef struct {
    float step, inverse, offset;
} Spacing;

/* Most codes of up to TABLE_BITS are read from tables that fit in a register, without taking a power. A value is
 * its group's top, times an entry for its level, times an entry for the eighth in which its noise lies.
 * Each table repeats itself up to the widest register, so that stray bits in an index do no harm. */
enum { TABLE_BITS = 4, ENTRIES = 8, WIDEST = 16 };
typedef struct {
    _Alignas(64) float levels[WIDEST], eighths[WIDEST];
    int least_top; /* The tables serve no group whose top has a lower code. */
} Factors;

/* See tables.c. Spacings and factors are for each number of bits and each second byte of a header. */
enum { NOISE_PERIOD = 2048 };
extern float noise_table[NOISE_PERIOD + BLOCK];
extern int32_t noise_eighths[NOISE_PERIOD + BLOCK];
extern Spacing spacings[MAX_BITS + 1][2 * SPAN_CODES];
extern Factors level_factors[TABLE_BITS + 1][2 * SPAN_CODES];
extern float tops[TOP_CODES];
void fill_tables(void);

/* The SplitMix64 generator, as a function of its counter. */
static inline uint64_t draw(uint64_t key, uint64_t counter) {
    key += counter * 0x9E3779B97F4A7C15u;
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9u;
    key = (key ^ key >> 27) * 0x94D049BB133111EBu;
    return key ^ key >> 31;
}

/* A smaller share of a value could be a subnormal number, which is slow. It counts as none. */
#define SMALLEST_SHARE 0x1p-60

/* A weighted sum of packed slices. */
typedef struct {
    const Slice *parts;
    const float *shares;
    int64_t count;
    Slice result;
} Mix;

/* `total` becomes its sum with `part`, over the divisor. If a sum `begins`, what it holds is ignored. */
typedef struct {
    float *total, *part, divisor;
    int begins;
} Addition;

/* A step's slices, and the factors by which the projection shortens them. */
typedef struct {
    Layout layout;
    const Slice *columns;
    const double *factors;
} Aggregate;

/* The settings of the trained floats from the last span's `stop` up to this one's. */
typedef struct {
    int64_t stop;
    double rate, weight_decay;
    int64_t skips; /* How many earlier steps have left it alone, or RESTING if this one does. */
} Span;

enum { RESTING = -1 };

enum { RULE_SGD, RULE_ADAMW, RULE_ADAM };

/* One step of the optimizer. It may move the parameters, the moments or both. */
typedef struct {
    Aggregate aggregate;
    int rule;
    int nesterov;
    double momentum, beta2, epsilon;
    int64_t stripe;      /* The floats in one. */
    const double *gains; /* The trained part of each slice in each stripe is multiplied by one. */
    const Span *spans;   /* The last stops at `trainable`. */
    const int64_t *edges; /* The start and the stop of each buffer that may cross zero, in order. */
    int64_t edge_count;
    int64_t step; /* Counts from 1. */
    int64_t trainable;
    float *before, *after; /* The parameters. `after` may be the same array, or NULL. */
    float *moments;        /* One word for each trainable float. See update.h. */
    uint16_t *halves;      /* SGD may have these instead: the top half of each word. */
    int moves_moments;
} Update;

/* Checksums that are taken while the arrays are in the processor's cache, so of the very bytes that are used. */
typedef struct {
    atomic_ullong read;    /* The moments as they were, and each update's `before`. */
    atomic_ullong moments; /* As they are left. */
    atomic_ullong written; /* The last update's `after`, unless the caller is shown each piece. */
} Sums;

/* A piece's arrays are still in the processor's cache for the next update, and for the caller's hash. A
 * smaller piece would take the GIL more often. */
enum { PIECE_FLOATS = 1024 * BLOCK };

/* Short runs would straddle the pieces, so a vector that has them is one piece. */
static inline int64_t piece_floats(const Update *updates, int64_t count) {
    for (int64_t i = 0; i < count; i++) {
        if (updates[i].aggregate.layout.width < BLOCK) return updates[i].aggregate.layout.floats;
    }
    return PIECE_FLOATS;
}

/* Calls `work` for each stretch of `stride` items, in any order and on several threads. The stretches do not
 * depend on the number of threads, so neither does any result. See threads.c. */
typedef void (*Work)(void *job, int64_t first, int64_t stop);
void spread(Work work, void *job, int64_t count, int64_t stride);
extern int thread_limit;
enum { MOST_THREADS = 32, STRETCH_FLOATS = 1 << 20, STRETCH_BLOCKS = STRETCH_FLOATS / BLOCK };

/* A multiple of `step`. */
static inline int64_t pieces_in_stretch(const Layout *layout, int64_t step) {
    return (STRETCH_BLOCKS / (layout->blocks / layout->widest * step) + 1) * step;
}

/* A slice that a kernel writes must hold its key already. `false` means that memory ran out. */
typedef struct {
    const char *name;
    void (*encode)(const Layout *, const float *vector, const Slice *slices, int64_t count);
    bool (*mix)(const Layout *, const Mix *, double *products);
    void (*decode)(const Layout *, Slice, float *values);
    void (*slice_lengths)(const Layout *, const Slice *columns, double *lengths);
    void (*piece_lengths)(const Layout *, const Slice *columns, double *lengths);
    void (*aggregate)(const Aggregate *, int64_t start, int64_t stop, float *target);
    double (*length)(const Aggregate *, int64_t floats);
    void (*update)(const Update *, int64_t count, int64_t start, int64_t stop, float *piece, Sums *);
    bool (*leaves)(const Layout *, Slice, const uint32_t *key, uint8_t *digests);
    void (*nodes)(const uint32_t *key, uint8_t *pairs, int64_t count, uint8_t *digests);
    uint64_t (*checksum)(const uint8_t *bytes, int64_t words, int64_t first);
    bool (*within)(const float *values, int64_t count, float limit);
    bool (*add)(Addition, int64_t count);
    void (*wholes)(const float *x, int64_t rows, int64_t columns, bool by_rows, float *out, float *units);
} Kernels;

extern const Kernels scalar_kernels, vector128_kernels, avx2_kernels, avx512_kernels;
