/* Between a rotated block and its packed bytes.
 *
 * A block's step is the smallest whose levels cover its largest value. The sender adds noise of up to one
 * step and rounds down to a level, and the receiver subtracts the same noise. The error is then uniform over
 * one step whatever the value was: unbiased, and with half the variance of noise that stays in.
 */
#pragma once

#include "lanes.h"

enum { LARGEST_CODE = 0xFFFF };

/* Codes 1 to 65535 are steps from 2^-50 to 2^46, at most 0.15% apart, so all bytes mean finite values. */
#define STEP_BITS_BASE ((127u - 50) << 23)
#define STEP_BITS_STRIDE (3u << 12)

INLINE float step_of(uint32_t code) {
    return code ? bits_float(STEP_BITS_BASE + code * STEP_BITS_STRIDE) : 0;
}

/* The smallest code whose step reaches `step`, if there is one. */
INLINE uint32_t code_of(float step) {
    if (float_bits(step) <= STEP_BITS_BASE) return step > 0;
    uint32_t code = (float_bits(step) - STEP_BITS_BASE + STEP_BITS_STRIDE - 1) / STEP_BITS_STRIDE;
    return code < LARGEST_CODE ? code : LARGEST_CODE;
}

INLINE uint8_t *packed_block(Slice slice, int64_t block) {
    return slice.bytes + packed_bytes(block, slice.bits);
}

INLINE uint32_t read_code(const uint8_t *packed) { return packed[0] | (uint32_t)packed[1] << 8; }

INLINE float tick_size(Slice slice, int64_t block) {
    float steps_per_tick = (float)(1 << slice.bits) * (1.0f / (1 << TICK_BITS));
    return step_of(read_code(packed_block(slice, block))) * steps_per_tick;
}

INLINE float step_for(float peak, int bits) { return peak * (2.0f / (float)((1 << bits) - 1)); }

INLINE const int16_t *block_noise(const Layout *layout, Slice slice, int64_t block) {
    uint64_t key;
    memcpy(&key, slice.bytes, sizeof key);
    uint64_t counter = (uint64_t)(block * layout->columns + slice.column);
    return noise_tables[slice.bits - 1] + draw(key, counter) % NOISE_PERIOD;
}

INLINE Pairs load_noise(const int16_t *noise, int row, int lane) {
    Pairs pairs;
    memcpy(&pairs, noise + 2 * (row * LANES + lane), sizeof pairs);
    return pairs;
}

/* Each value in ticks above the lowest level. */
INLINE void count_ticks(const float *restrict block, float tick, int bits, float *restrict heights) {
    float scale = tick > 0 ? 1 / tick : 0, edge = (float)reach(bits);
    for (int i = 0; i < BLOCK; i++) {
        float value = block[i] * scale;
        value = value > -edge ? value : -edge;
        heights[i] = (value < edge ? value : edge) + edge;
    }
}

INLINE Pairs whole_ticks(const float *heights, int row, int lane) {
    const float *first = heights + row * LANES + lane;
    return (Pairs)(truncated(load(first)) | truncated(load(first + BLOCK / 2)) << 16);
}

/* A lane's eight levels, from row 0 up, make a little-endian number of `bits` bytes, which lie LANES apart.
 * Each half of it fits a word, and an odd `bits` makes the halves share a byte. */
INLINE void write_halves(uint8_t *bytes, int bits, Words low, Words high) {
    int whole = bits / 2;
    UNROLLED_FOR(int i = 0; i < whole; i++) {
        store_bytes(bytes + i * LANES, low >> 8 * i);
        store_bytes(bytes + (bits - whole + i) * LANES, high >> (8 * i + bits % 2 * 4));
    }
    if (bits % 2) store_bytes(bytes + whole * LANES, low >> 8 * whole | high << 4);
}

/* Both may carry stray bits above their four levels. */
INLINE void read_halves(const uint8_t *bytes, int bits, Words *low, Words *high) {
    *low = *high = (Words){0};
    UNROLLED_FOR(int i = 0; i < (bits + 1) / 2; i++) {
        *low |= load_bytes(bytes + i * LANES) << 8 * i;
        *high |= load_bytes(bytes + (bits / 2 + i) * LANES) << 8 * i;
    }
    *high >>= bits % 2 * 4;
}

INLINE void write_levels(const float *heights, const int16_t *noise, int bits, uint8_t *bytes) {
    int16_t lowest_noise = (int16_t)(reach(bits) - ticks_per_step(bits) / 2);
    EACH_LANE(lane) {
        Words low = {0}, high = {0};
        EACH_PAIR_ROW(row) {
            Pairs whole = whole_ticks(heights, row, lane);
            Words levels =
                (Words)((whole + load_noise(noise, row, lane) - lowest_noise) >> (TICK_BITS - bits));
            low |= (levels & 0xFFFF) << row * bits;
            high |= levels >> 16 << row * bits;
        }
        write_halves(bytes + lane, bits, low, high);
    }
}

INLINE void read_levels(const uint8_t *bytes, const int16_t *noise, int bits, Ticks *ticks) {
    int rows_in_16_bits = bits <= 4 ? 4 : 2;
    uint32_t mask = ((1u << TICK_BITS) - (uint32_t)ticks_per_step(bits)) * 0x10001;
    EACH_LANE(lane) {
        Words low, high;
        read_halves(bytes + lane, bits, &low, &high);
        EACH_PAIR_ROW(row) {
            int place = row % rows_in_16_bits, skipped = (row - place) * bits;
            Words both = (low >> skipped & 0xFFFF) | high >> skipped << 16;
            int shift = TICK_BITS - bits - place * bits;
            Words levels = (shift < 0 ? both >> -shift : both << shift) & mask;
            PAIRS_AT(ticks, row, lane) = (Pairs)levels - load_noise(noise, row, lane);
        }
    }
}

/* Runs `call` with `bits` as a constant, which turns the loops over bits into straight code. */
#define BITS_CASE(value, bits, call)                                                                         \
    case value: {                                                                                            \
        enum { bits = value };                                                                               \
        call;                                                                                                \
    } break;
#define WITH_CONSTANT(bits, value, call)                                                                     \
    switch (value) {                                                                                         \
        BITS_CASE(1, bits, call)                                                                             \
        BITS_CASE(2, bits, call)                                                                             \
        BITS_CASE(3, bits, call)                                                                             \
        BITS_CASE(4, bits, call)                                                                             \
        BITS_CASE(5, bits, call)                                                                             \
        BITS_CASE(6, bits, call)                                                                             \
        BITS_CASE(7, bits, call)                                                                             \
        BITS_CASE(8, bits, call)                                                                             \
    default:                                                                                                 \
        __builtin_unreachable();                                                                             \
    }

/* `peak` is the largest magnitude in `values`. */
INLINE void pack_block(const Layout *layout, const float *values, float peak, Slice slice, int64_t block) {
    float heights[BLOCK] ALIGNED;
    uint32_t code = code_of(step_for(peak, slice.bits));
    uint8_t *packed = packed_block(slice, block);
    packed[0] = (uint8_t)code;
    packed[1] = (uint8_t)(code >> 8);
    count_ticks(values, tick_size(slice, block), slice.bits, heights);
    const int16_t *noise = block_noise(layout, slice, block);
    WITH_CONSTANT(bits, slice.bits, write_levels(heights, noise, bits, packed + STEP_BYTES))
}

/* For each value, the middle of the interval, one step wide, that rounds to its level. */
INLINE void unpack_block(const Layout *layout, Slice slice, int64_t block, Ticks *ticks) {
    const uint8_t *bytes = packed_block(slice, block) + STEP_BYTES;
    const int16_t *noise = block_noise(layout, slice, block);
    /* Clipping reads more slices side by side than the processor follows by itself. */
    fetch_ahead(bytes, 384, 128);
    WITH_CONSTANT(bits, slice.bits, read_levels(bytes, noise, bits, ticks))
}

INLINE void add_ticks(const Ticks *ticks, float scale, float *values) {
    /* Subnormal numbers are very slow on some processors, and a stranger could choose them. */
    scale = scale < 0x1p-100f ? 0 : scale;
    EACH_LANE(lane) {
        EACH_PAIR_ROW(row) {
            float *low = values + row * LANES + lane, *high = low + BLOCK / 2;
            store(low, load(low) + low_values(PAIRS_AT(ticks, row, lane)) * scale);
            store(high, load(high) + high_values(PAIRS_AT(ticks, row, lane)) * scale);
        }
    }
}

/* Adds `factor` times a packed block to `values`. */
INLINE void add_block(const Layout *layout, Slice slice, int64_t block, float factor, float *values) {
    Ticks ticks;
    unpack_block(layout, slice, block, &ticks);
    add_ticks(&ticks, factor * tick_size(slice, block), values);
}
