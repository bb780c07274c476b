/* Two bits for each value, on levels that are fitted to its group. They suit the distances that rounds cover,
 * which an optimizer has brought to about one size already.
 *
 * The four levels are a scale times 0, NEAR and 1 on one side of zero, and times FAR on the other. A group's
 * header is the top half of the scale's bits, whose sign says which side has two. Each value takes its
 * nearest level, so it keeps its sign or becomes zero, and however large its neighbours are it grows at most
 * threefold. There is no noise to subtract.
 */
#pragma once

#include "lanes.h"

#define NEAR 0.42f
#define FAR -0.6f
/* The first guess at the scale, as a multiple of the values' mean size when each is weighted by its size. */
#define FIRST_SCALE 1.35
/* Nearest levels shorten a group, so the scale is then raised by what makes up for that, but by no more than
 * this. With the header's rounding that stays under 1.5. */
#define MOST_GAIN 1.49

INLINE Floats choose(Ints first, Floats a, Floats b) {
    return (Floats)(((Ints)a & first) | ((Ints)b & ~first));
}

INLINE Floats level_of(Words codes) {
    Floats none = {0};
    Ints odd = (codes & 1) != 0;
    return choose((codes & 2) != 0, choose(odd, none + 1, none + NEAR), choose(odd, none + FAR, none));
}

/* `heights` are in units of the scale. */
INLINE Words nearest_codes(Floats heights) {
    return (Words)(((heights > NEAR / 2) & 2) | (((heights > (1 + NEAR) / 2) | (heights < FAR / 2)) & 1));
}

/* Values that are too small or not finite count as zero, and huge ones are cut. */
INLINE Floats bounded(Floats values) {
    Ints size = (Ints)values & INT32_MAX, huge = size > LARGEST;
    Ints counts = (Words)(size - SMALLEST) < NOT_FINITE - SMALLEST;
    return (Floats)((((Ints)values & INT32_MIN) | (size & ~huge) | (LARGEST & huge)) & counts);
}

/* Sums over a group. */
typedef struct {
    double sizes, squares, signed_squares;
} Totals;

/* Puts the bounded values in `kept`. */
INLINE Totals take_totals(const float *values, float *restrict kept) {
    float sums[3][LANES] ALIGNED;
    EACH_LANE(lane) {
        Floats sizes = {0}, squares = {0}, signed_squares = {0};
        UNROLLED_FOR(int at = lane; at < GROUP; at += LANES) {
            Floats x = bounded(load(values + at)), size = (Floats)((Ints)x & INT32_MAX);
            store(kept + at, x);
            sizes += size;
            squares += x * x;
            signed_squares += x * size;
        }
        store(sums[0] + lane, sizes);
        store(sums[1] + lane, squares);
        store(sums[2] + lane, signed_squares);
    }
    return (Totals){sum_lanes(sums[0]), sum_lanes(sums[1]), sum_lanes(sums[2])};
}

/* Sums over a group of each level times its value, and of the level's square. */
typedef struct {
    double products, squares;
} Fit;

/* Writes the codes for this scale. */
INLINE Fit take_levels(const float *values, double scale, uint8_t *restrict bytes) {
    float products[LANES] ALIGNED, squares[LANES] ALIGNED, inverse = (float)(1 / scale);
    EACH_LANE(lane) {
        Floats first = {0}, second = {0};
        Words all = {0};
        UNROLLED_FOR(int row = 0; row < GROUP_ROWS; row++) {
            Floats x = load(values + row * LANES + lane);
            Words codes = nearest_codes(x * inverse);
            Floats levels = level_of(codes);
            all |= codes << 2 * row;
            first += levels * x;
            second += levels * levels;
        }
        store_bytes(bytes + lane, all);
        store(products + lane, first);
        store(squares + lane, second);
    }
    return (Fit){sum_lanes(products), sum_lanes(squares)};
}

/* At neither scale does the largest value take level 0, so no divisor is zero. */
INLINE uint16_t fit_group(const float *values, uint8_t *restrict bytes) {
    float kept[GROUP] ALIGNED;
    Totals totals = take_totals(values, kept);
    if (totals.squares == 0) {
        memset(bytes, 0, LANES);
        return 0;
    }
    double scale = totals.squares / totals.sizes * (totals.signed_squares < 0 ? -FIRST_SCALE : FIRST_SCALE);
    Fit fit = take_levels(kept, scale, bytes);
    scale = fit.products / fit.squares; /* By least squares. */
    double gain = totals.squares / (take_levels(kept, scale, bytes).products * scale);
    return (uint16_t)((float_bits((float)(scale * (gain < MOST_GAIN ? gain : MOST_GAIN))) + 0x8000) >> 16);
}

INLINE void write_fitted(const float *values, uint8_t *packed) {
    fetch_ahead(values, 4096, BLOCK * sizeof(float));
    for (int group = 0; group < 2; group++) {
        uint16_t header = fit_group(values + group * GROUP, packed + HEADER_BYTES + group * LANES);
        memcpy(packed + 2 * group, &header, sizeof header);
    }
}

/* A scale that no sender could have found stands for zero. */
INLINE void read_fitted(const uint8_t *packed, float *restrict values) {
    UNROLLED_FOR(int group = 0; group < 2; group++) {
        uint32_t bits = (uint32_t)packed[2 * group] << 16 | (uint32_t)packed[2 * group + 1] << 24;
        int32_t size = (int32_t)(bits & INT32_MAX);
        float scale = size >= POWER(-60) && size <= POWER(44) ? bits_float(bits) : 0;
        EACH_LANE(lane) {
            Words all = load_bytes(packed + HEADER_BYTES + group * LANES + lane);
            UNROLLED_FOR(int row = 0; row < GROUP_ROWS; row++)
                store(values + group * GROUP + row * LANES + lane, level_of(all >> 2 * row) * scale + 0.0f);
        }
    }
}
