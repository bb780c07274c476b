/* Packing a gradient, and checking a packed one against a recomputation. */
#pragma once

#include "mixing.h"
#include "runs.h"

static void encode(const Layout *layout, const float *vector, const Slice *slices, int64_t count) {
    float padded[BLOCK] ALIGNED;
    Packer packer = {0};
    for (int64_t first = 0; first < layout->blocks; first += layout->widest) {
        for (int64_t i = 0; i < count; i++) {
            for (int64_t block = first; block < first + layout->widest; block++) {
                int64_t start = run_start(layout, slices[i], block);
                const float *values = block_at(layout, vector, start, padded);
                add_to_packer(&packer, layout, values, slices[i], block);
                if (packer.count && packer.values[packer.count - 1] == padded) flush_packer(&packer);
            }
        }
    }
    flush_packer(&packer);
}

INLINE Floats magnitudes(Floats values) { return (Floats)((Ints)values & INT32_MAX); }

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

static void block_gaps(const Layout *layout, const float *values, Slice input, int64_t block, float *outside) {
    float claimed[BLOCK] ALIGNED;
    const uint8_t *packed = packed_block(input, block);
    const float *noise = block_noise(layout, input, block);
    unpack_block(layout, input, block, claimed);
    for (int group = 0; group < 2; group++) {
        EACH_LANE(lane) {
            Words half = read_half(packed + HEADER_BYTES + lane, input.bits, group);
            for (int row = 0; row < GROUP_ROWS; row++) {
                int at = group * GROUP + row * LANES + lane;
                Ints log = (Ints)logarithms_of(values + at);
                Floats size = (Floats)((Ints)powers(log, (Words){0}) & (log != 0));
                store(outside + at, outside_levels(values + at, log, size, half >> row * input.bits,
                                                   load(claimed + at), noise + at, packed + 2 * group, input.bits));
            }
        }
    }
}

/* `column` holds the recomputed blocks of this input alone, one after another, and `found` is laid out alike. */
static void gaps(const Layout *layout, const float *column, Slice input, float *found) {
    Layout alone = {.floats = layout->blocks * layout->width, .width = layout->width};
    float padded[BLOCK] ALIGNED, outside[BLOCK] ALIGNED;
    for (int64_t block = 0; block < layout->blocks; block++) {
        block_gaps(layout, block_at(&alone, column, block * layout->width, padded), input, block, outside);
        memcpy(found + block * layout->width, outside, (size_t)layout->width * sizeof(float));
    }
}
