/* Vectors of WIDTH numbers, in the notation that GCC and Clang share.
 *
 * A block is ROWS rows of LANES values. Sums run down the lanes first and across them last, so their order
 * does not depend on how many lanes the processor handles at once.
 */
#pragma once

#include "kernels.h"

enum { LANES = 16, ROWS = BLOCK / LANES, PAIR_ROWS = ROWS / 2 };

typedef float Floats __attribute__((vector_size(4 * WIDTH)));
typedef int32_t Ints __attribute__((vector_size(4 * WIDTH)));
typedef uint32_t Words __attribute__((vector_size(4 * WIDTH)));

/* Two 16-bit values to a lane: the low one from row r, and the high one from row r + PAIR_ROWS. */
typedef int16_t Pairs __attribute__((vector_size(4 * WIDTH)));

#define INLINE static inline __attribute__((always_inline))
#define ALIGNED __attribute__((aligned(64)))
#define UNROLLED_FOR(...) _Pragma("GCC unroll 16") for (__VA_ARGS__)
#define EACH_LANE(lane) UNROLLED_FOR(int lane = 0; lane < LANES; lane += WIDTH)
#define EACH_PAIR_ROW(row) UNROLLED_FOR(int row = 0; row < PAIR_ROWS; row++)
#define EACH_VECTOR(at) UNROLLED_FOR(int at = 0; at < BLOCK; at += WIDTH)

INLINE Floats load(const float *source) {
    Floats values;
    memcpy(&values, source, sizeof values);
    return values;
}

INLINE void store(float *target, Floats values) { memcpy(target, &values, sizeof values); }

INLINE Words load_bytes(const uint8_t *source) {
#ifdef WIDEN_BYTES
    return (Words)WIDEN_BYTES(source);
#else
    Words values;
    UNROLLED_FOR(int i = 0; i < WIDTH; i++) values[i] = source[i];
    return values;
#endif
}

INLINE void store_bytes(uint8_t *target, Words values) {
#ifdef NARROW_WORDS
    uint64_t low = (uint64_t)NARROW_WORDS(values);
#else
    typedef uint8_t Bytes __attribute__((vector_size(WIDTH)));
    Bytes low = __builtin_convertvector(values, Bytes);
#endif
    memcpy(target, &low, sizeof low);
}

/* Asks early for memory that a pass will reach soon. It may lie past the end of the buffer. */
INLINE void fetch_ahead(const void *now, int lead_bytes, int bytes) {
    UNROLLED_FOR(int line = 0; line < bytes; line += 64)
        __builtin_prefetch((void *)((uintptr_t)now + lead_bytes + line));
}

INLINE Words lane_numbers(int first) {
    Words numbers;
    UNROLLED_FOR(int i = 0; i < WIDTH; i++) numbers[i] = (uint32_t)(first + i);
    return numbers;
}

INLINE Floats to_floats(Ints values) { return __builtin_convertvector(values, Floats); }

INLINE Words truncated(Floats values) { return (Words) __builtin_convertvector(values, Ints); }

INLINE void clear(float *block) {
    EACH_VECTOR(at) store(block + at, (Floats){0});
}

INLINE Floats low_values(Pairs pairs) { return to_floats((Ints)((Words)pairs << 16) >> 16); }

INLINE Floats high_values(Pairs pairs) { return to_floats((Ints)pairs >> 16); }

/* Low times low plus high times high. */
INLINE Ints multiply_pairs(Pairs a, Pairs b) {
#ifdef MULTIPLY_PAIRS
    return (Ints)MULTIPLY_PAIRS(a, b);
#else
    Ints low_a = (Ints)((Words)a << 16) >> 16, low_b = (Ints)((Words)b << 16) >> 16;
    return low_a * low_b + ((Ints)a >> 16) * ((Ints)b >> 16);
#endif
}

/* A block of 16-bit integers. */
typedef struct {
    Pairs rows[PAIR_ROWS][LANES / WIDTH];
} ALIGNED Ticks;

#define PAIRS_AT(ticks, row, lane) (ticks)->rows[row][(lane) / WIDTH]

/* The lanes of a dot product, starting at `lane`. Their sums are exact. */
INLINE Floats multiply_ticks(const Ticks *a, const Ticks *b, int lane) {
    Ints exact = {0};
    EACH_PAIR_ROW(row) exact += multiply_pairs(PAIRS_AT(a, row, lane), PAIRS_AT(b, row, lane));
    return to_floats(exact);
}

INLINE uint32_t float_bits(float value) {
    uint32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

INLINE float bits_float(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

/* By its bits, so that a NaN counts as the largest of all. */
INLINE float largest_magnitude(const float *block) {
    int32_t largest = 0;
    for (int i = 0; i < BLOCK; i++) {
        int32_t size = (int32_t)(float_bits(block[i]) & INT32_MAX);
        largest = size > largest ? size : largest;
    }
    return bits_float((uint32_t)largest);
}

INLINE double sum_lanes(const float *sums) {
    float quarters[4];
    for (int i = 0; i < 4; i++) quarters[i] = (sums[i] + sums[i + 8]) + (sums[i + 4] + sums[i + 12]);
    return (quarters[0] + quarters[2]) + (quarters[1] + quarters[3]);
}

INLINE double squared_length(const float *block) {
    float sums[LANES] ALIGNED = {0};
    EACH_VECTOR(at) store(sums + at % LANES, load(sums + at % LANES) + load(block + at) * load(block + at));
    return sum_lanes(sums);
}
