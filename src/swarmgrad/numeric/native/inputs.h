/* Packing a gradient, and checking a packed one against a recomputation. */
#pragma once

#include "mixing.h"
#include "runs.h"

static void encode(const Layout *layout, const float *vector, const Slice *columns) {
    float padded[BLOCK] ALIGNED;
    for (int64_t block = 0; block < layout->blocks; block++) {
        for (int64_t column = 0; column < layout->columns; column++) {
            int64_t start = run_start(layout, column, block);
            if (start < layout->floats) fetch_ahead(vector + start, 2048, sizeof padded);
            pack_block(layout, block_at(layout, vector, start, padded), columns[column], block);
        }
    }
}

INLINE Floats magnitudes(Floats values) { return (Floats)((Ints)values & INT32_MAX); }

INLINE Floats choose(Ints first, Floats a, Floats b) {
    return (Floats)(((Ints)a & first) | ((Ints)b & ~first));
}

/* The share by which a number grows when its logarithm does by `amount`, to first order. */
#define GROWTH(amount) ((amount) * (0.6931472f / OCTAVE))

/* How far the recomputed values of one row of a group lie from those that round to the `signed_codes`. */
INLINE Floats outside_levels(const float *values, Ints logs, Floats sizes, Words signed_codes, Floats claimed,
                             const float *noise, const uint8_t *header, int bits) {
    Ints levels = (Ints)(signed_codes >> 1) & highest_level(bits);
    Floats steps = magnitudes(heights(logs, header, bits) + load(noise) - to_floats(levels) - 0.5f) - 0.5f;
    Floats growth = GROWTH(choose(steps > 0, steps, (Floats){0}) * spacing_for(header, bits).step);
    Ints sided = (logs != 0) & (levels >= lowest_level(header[1])) &
                 ((Ints)(signed_codes << 31 ^ (Words)load(values)) >= 0);
    Floats apart = magnitudes(claimed - (Floats)((Words)sizes | ((Words)load(values) & 0x80000000)));
    return choose(sided & (growth < 0.25f), sizes * growth, apart);
}

/* How far a group's largest logarithm lies from those that lead to the signed top. */
INLINE float outside_top(const int32_t *logs, const uint8_t *header) {
    int32_t largest = SMALLEST, top = top_of(header);
    for (int i = 0; i < GROUP; i++) largest = logs[i] > largest ? logs[i] : largest;
    return (float)(largest > top ? largest - top : largest < top - TOP_STRIDE ? top - TOP_STRIDE - largest : 0);
}

static Gap block_gap(const Layout *layout, const float *values, Slice input, int64_t block) {
    float claimed[BLOCK] ALIGNED, sizes[BLOCK] ALIGNED, outside[BLOCK] ALIGNED;
    int32_t logs[BLOCK] ALIGNED;
    uint8_t headers[HEADER_BYTES];
    const uint8_t *packed = packed_block(input, block);
    const float *noise = block_noise(layout, input, block);
    measure_block(values, logs, headers);
    unpack_block(layout, input, block, claimed);
    for (int group = 0; group < 2; group++) {
        const uint8_t *header = packed + 2 * group;
        /* Wide steps would hide anything, so a wrong top counts as stretching the group to fit it. */
        float stretch = GROWTH(outside_top(logs + group * GROUP, header));
        EACH_LANE(lane) {
            Words half = read_half(packed + HEADER_BYTES + lane, input.bits, group);
            for (int row = 0; row < GROUP_ROWS; row++) {
                int at = group * GROUP + row * LANES + lane;
                Ints log = load_ints(logs + at);
                Floats size = (Floats)((Ints)powers(log, (Words){0}) & (log != 0));
                Floats beyond = outside_levels(values + at, log, size, half >> row * input.bits,
                                               load(claimed + at), noise + at, header, input.bits);
                store(sizes + at, size);
                store(outside + at, beyond + size * stretch);
            }
        }
    }
    float misses[LANES] ALIGNED = {0}, squares[LANES] ALIGNED = {0};
    add_products(outside, outside, misses);
    add_products(sizes, sizes, squares);
    int strays = 0;
    for (int i = 0; i < BLOCK; i++) strays += (logs[i] == 0) & (claimed[i] != 0);
    return (Gap){(float)sqrt(sum_lanes(misses)), (float)sqrt(sum_lanes(squares)), (float)strays,
                 memcmp(headers, packed, HEADER_BYTES) != 0};
}

/* `column` holds the recomputed blocks of this input alone, one after another. */
static void gaps(const Layout *layout, const float *column, Slice input, Gap *found) {
    Layout alone = {layout->blocks * layout->width, 1, layout->width, layout->blocks};
    float padded[BLOCK] ALIGNED;
    for (int64_t block = 0; block < layout->blocks; block++)
        found[block] = block_gap(layout, block_at(&alone, column, block * layout->width, padded), input, block);
}
