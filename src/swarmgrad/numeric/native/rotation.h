/* Between a vector and its blocks. A fixed rotation spreads each large value over its whole block, so
 * that a few levels fit all of it. Rotation keeps distances, so clipping never needs to undo it. */
#pragma once

#include "lanes.h"

/* Under this bound no later sum or square overflows. */
#define LARGEST_VALUE 0x1p40f

/* Signs from the binary digits of pi, over the square root of BLOCK. Without them, a block of equal values
 * would become a single spike. */
#define SIGN(digits, i) ((digits) >> (i)&1 ? -0x1.6a09e6p-4f : 0x1.6a09e6p-4f)
#define SIGNS_4(digits, i) SIGN(digits, i), SIGN(digits, i + 1), SIGN(digits, i + 2), SIGN(digits, i + 3)
#define SIGNS_16(digits) SIGNS_4(digits, 0), SIGNS_4(digits, 4), SIGNS_4(digits, 8), SIGNS_4(digits, 12)
static const float SIGNS[BLOCK] ALIGNED = {
    SIGNS_16(0x243F), SIGNS_16(0x6A88), SIGNS_16(0x85A3), SIGNS_16(0x08D3),
    SIGNS_16(0x1319), SIGNS_16(0x8A2E), SIGNS_16(0x0370), SIGNS_16(0x7344),
};

/* Each value becomes its sum with, or its difference from, the value `distance` lanes away. */
INLINE Floats butterflies(Floats values, int distance) {
    Floats partners;
    UNROLLED_FOR(int i = 0; i < WIDTH; i++) partners[i] = values[i ^ distance];
    Words upper = (Words)((lane_numbers(0) & (uint32_t)distance) != 0);
#ifdef MULTIPLY_ADD
    /* A product with 1 or -1 is exact, so fusing it changes no byte. */
    return MULTIPLY_ADD(values, (Floats)(float_bits(1) | upper << 31), partners);
#else
    return partners + (Floats)((Words)values ^ upper << 31);
#endif
}

INLINE void hadamard(float *block) {
    Floats parts[BLOCK / WIDTH];
    EACH_VECTOR(at) {
        Floats values = load(block + at);
        UNROLLED_FOR(int distance = 1; distance < WIDTH; distance *= 2)
            values = butterflies(values, distance);
        parts[at / WIDTH] = values;
    }
    UNROLLED_FOR(int distance = 1; distance < BLOCK / WIDTH; distance *= 2) {
        UNROLLED_FOR(int pair = 0; pair < BLOCK / WIDTH / 2; pair++) {
            int i = 2 * pair - (pair & (distance - 1));
            Floats low = parts[i], high = parts[i + distance];
            parts[i] = low + high;
            parts[i + distance] = low - high;
        }
    }
    EACH_VECTOR(at) store(block + at, parts[at / WIDTH]);
}

INLINE int64_t run_start(const Layout *layout, int64_t column, int64_t block) {
    return (block * layout->columns + column) * layout->width;
}

/* How many floats of the run at `start` lie before `end`. */
INLINE int64_t run_length(const Layout *layout, int64_t start, int64_t end) {
    return end <= start ? 0 : end - start < layout->width ? end - start : layout->width;
}

/* Returns the largest magnitude in the rotated block. */
INLINE float rotate(const float *source, float *block) {
    EACH_VECTOR(at) store(block + at, load(source + at) * load(SIGNS + at));
    hadamard(block);
    return largest_magnitude(block);
}

/* The rare case: a short run, or one with values that are huge or not finite. */
static float rotate_carefully(const float *source, int64_t length, float *block) {
    memset(block, 0, BLOCK * sizeof(float));
    for (int64_t i = 0; i < length; i++) {
        if (fabsf(source[i]) <= LARGEST_VALUE) {
            block[i] = source[i];
        } else if (isfinite(source[i])) {
            block[i] = copysignf(LARGEST_VALUE, source[i]);
        }
    }
    return rotate(block, block);
}

INLINE float rotate_in(const Layout *layout, const float *vector, int64_t start, float *block) {
    int64_t length = run_length(layout, start, layout->floats);
    float peak = length == BLOCK ? rotate(vector + start, block) : INFINITY;
    return peak <= LARGEST_VALUE ? peak : rotate_carefully(length ? vector + start : vector, length, block);
}

INLINE void rotate_out(float *block) {
    hadamard(block);
    EACH_VECTOR(at) store(block + at, load(block + at) * load(SIGNS + at));
}
