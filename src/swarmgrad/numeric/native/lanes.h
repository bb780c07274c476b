/* Vectors of WIDTH numbers, in the notation that GCC and Clang share.
 *
 * A block is ROWS rows of LANES values. Sums run down the lanes first and across them last, so their order
 * does not depend on how many lanes the processor handles at once.
 */
#pragma once

#include "kernels.h"

enum { LANES = 16, ROWS = BLOCK / LANES, GROUP_ROWS = ROWS / 2 };

typedef float Floats __attribute__((vector_size(4 * WIDTH)));
typedef int32_t Ints __attribute__((vector_size(4 * WIDTH)));
typedef uint32_t Words __attribute__((vector_size(4 * WIDTH)));

#define INLINE static inline __attribute__((always_inline))
#define APART static __attribute__((noinline))
#define ALIGNED __attribute__((aligned(64)))
#if WIDTH == 1 /* The reference build need not be fast, and would take a minute to compile. */
#define UNROLLED_FOR(...) for (__VA_ARGS__)
#else
#define UNROLLED_FOR(...) _Pragma("GCC unroll 16") for (__VA_ARGS__)
#endif
#define EACH_LANE(lane) UNROLLED_FOR(int lane = 0; lane < LANES; lane += WIDTH)
#define EACH_ROW(row) UNROLLED_FOR(int row = 0; row < ROWS; row++)
#define EACH_VECTOR(at) UNROLLED_FOR(int at = 0; at < BLOCK; at += WIDTH)

INLINE Floats load(const float *source) {
    Floats values;
    memcpy(&values, source, sizeof values);
    return values;
}

INLINE void store(float *target, Floats values) { memcpy(target, &values, sizeof values); }

INLINE Ints load_ints(const int32_t *source) {
    Ints values;
    memcpy(&values, source, sizeof values);
    return values;
}

INLINE void store_ints(int32_t *target, Ints values) { memcpy(target, &values, sizeof values); }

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

/* A table of ENTRIES floats, in a register if the processor can index one. Its source repeats itself up to
 * WIDTH floats. Only the lowest three bits of an index count. */
#ifdef PERMUTE
typedef Floats Table;

INLINE Table table_of(const float *entries) { return load(entries); }

INLINE Floats look_up(Table table, Words indexes) { return (Floats)PERMUTE(table, indexes); }
#else
typedef const float *Table;

INLINE Table table_of(const float *entries) { return entries; }

INLINE Floats look_up(Table table, Words indexes) {
    Floats found;
    indexes &= ENTRIES - 1;
    UNROLLED_FOR(int i = 0; i < WIDTH; i++) found[i] = table[indexes[i]];
    return found;
}
#endif

/* The lanes of one half of two vectors, in turn. */
#ifdef __clang__
#define SHUFFLE __builtin_shufflevector
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Words){__VA_ARGS__})
#endif
#define TURNS_1(i) i
#define TURNS_4(i) i, WIDTH + i, i + 1, WIDTH + i + 1
#define TURNS_8(i) TURNS_4(i), TURNS_4(i + 2)
#define TURNS_16(i) TURNS_8(i), TURNS_8(i + 4)
#define TURNS_OF(width, i) TURNS_##width(i)
#define TURNS(width, i) TURNS_OF(width, i)
#define ZIP(a, b, half) SHUFFLE(a, b, TURNS(WIDTH, half * WIDTH / 2))

/* Of WIDTH rows. */
INLINE void transpose(Words *rows) {
    UNROLLED_FOR(int done = 1; done < WIDTH; done *= 2) {
        Words zipped[WIDTH];
        UNROLLED_FOR(int i = 0; i < WIDTH / 2; i++) {
            zipped[2 * i] = ZIP(rows[i], rows[WIDTH / 2 + i], 0);
            zipped[2 * i + 1] = ZIP(rows[i], rows[WIDTH / 2 + i], 1);
        }
        UNROLLED_FOR(int i = 0; i < WIDTH; i++) rows[i] = zipped[i];
    }
}

#ifdef LEAST
INLINE Words least(Words a, Words b) { return (Words)LEAST(a, b); }

INLINE Words most(Words a, Words b) { return (Words)MOST(a, b); }
#else
INLINE Words least(Words a, Words b) { return b ^ ((a ^ b) & (Words)(a < b)); }

INLINE Words most(Words a, Words b) { return a ^ b ^ least(a, b); }
#endif

/* Lane i gets the least word of row i. The WIDTH rows are lost. */
INLINE Words least_of_each(Words *rows) {
    UNROLLED_FOR(int half = WIDTH / 2; half; half /= 2) {
        UNROLLED_FOR(int i = 0; i < half; i++)
            rows[i] = least(ZIP(rows[i], rows[half + i], 0), ZIP(rows[i], rows[half + i], 1));
    }
    return rows[0];
}

/* Asks early for memory that a pass will reach soon. It may lie past the end of the buffer. */
INLINE void fetch_ahead(const void *now, int lead_bytes, int bytes) {
    UNROLLED_FOR(int line = 0; line < bytes; line += 64)
        __builtin_prefetch((void *)((uintptr_t)now + lead_bytes + line));
}

INLINE Floats to_floats(Ints values) { return __builtin_convertvector(values, Floats); }

INLINE Ints truncated(Floats values) { return __builtin_convertvector(values, Ints); }

INLINE void clear(float *block) {
    EACH_VECTOR(at) store(block + at, (Floats){0});
}

INLINE double sum_lanes(const float *sums) {
    float quarters[4];
    for (int i = 0; i < 4; i++) quarters[i] = (sums[i] + sums[i + 8]) + (sums[i + 4] + sums[i + 12]);
    return (quarters[0] + quarters[2]) + (quarters[1] + quarters[3]);
}
