/* Between a block and its packed bytes.
 *
 * A value is sent as its sign and its logarithm. Each group of values has levels evenly spaced from the
 * logarithm of its smallest to that of its largest. The sender adds noise of up to one step and rounds down
 * to a level, and the receiver subtracts the same noise. So a value comes back multiplied by a random factor
 * whose mean is 1 and which does not depend on the value. In a group with zeros, level 0 stands for them.
 *
 * With FITTED_BITS, fitted.h applies instead.
 *
 * From a table, the receiver subtracts the noise only to an eighth of a step, and what is left of it rounds
 * at random between two eighths. With steps of 1.5 octaves, that leaves the factor's mean within 0.15% of 1.
 */
#pragma once

#include "fitted.h"

/* A group's header is its top's code, then its span's code and whether it has no zero. */
INLINE int32_t top_of(const uint8_t *header) { return SMALLEST + header[0] * TOP_STRIDE; }

INLINE Spacing spacing_for(const uint8_t *header, int bits) { return spacings[bits][header[1]]; }

/* The logarithm of a magnitude's bits, within 1.2e-4 of an octave. */
INLINE Ints logarithms(Ints magnitudes) {
    Floats fraction = to_floats(magnitudes & (OCTAVE - 1)), f = fraction * (1.0f / OCTAVE);
    Floats bulge = fraction * (1 - f) * ((0.08213066f * f - 0.2390582f) * f + 0.43872573f);
    return magnitudes + truncated(bulge);
}

/* The inverse, within 0.008%. `signs` has a bit 31 for each. */
INLINE Floats powers(Ints logs, Words signs) {
    Floats m = (Floats)((logs & (OCTAVE - 1)) | POWER(0));
    Floats scale = (Floats)(((Words)logs & NOT_FINITE) | (signs & 0x80000000));
    return scale * (((0.07802429f * m - 0.00800646f) * m + 0.47777448f) * m + 0.45213276f);
}

/* The logarithm of each value, or 0 for one that counts as zero. */
INLINE Words logarithms_of(const float *values) {
    Words size = (Words)load(values) & INT32_MAX;
    Ints counts = size - SMALLEST < NOT_FINITE - SMALLEST;
    return (Words)(logarithms((Ints)least(size, (Words){0} + LARGEST)) & counts);
}

/* Codes whose spans exceed `needed` by more than floats can err, so that no value falls under its levels. */
INLINE Words codes_of_spans(Ints needed) {
    Ints above = (Ints)((Words)(to_floats(needed) * 1.001f) - SPAN_BITS_BASE);
    return (Words)(((above >> SPAN_SHIFT) + 1) & (above >= 0));
}

/* Finds the logarithms and headers of WIDTH groups of these blocks. */
INLINE void measure_groups(const float *const *values, int first, int32_t *logs, uint8_t *const *packed) {
    Words inverted[WIDTH], smallest[WIDTH], unders[WIDTH];
    for (int i = 0, group = first; i < WIDTH; i++, group++) {
        const float *source = values[group / 2] + group % 2 * GROUP;
        fetch_ahead(source, 6144, GROUP * sizeof(float));
        /* Less one, a zero wraps around, and so is never the least. */
        Words high = {0}, low = ~high, under = ~high;
        UNROLLED_FOR(int at = 0; at < GROUP; at += WIDTH) {
            Words row = logarithms_of(source + at);
            store_ints(logs + group * GROUP + at, (Ints)row);
            high = most(high, row), low = least(low, row), under = least(under, row - 1);
        }
        inverted[i] = ~high, smallest[i] = low, unders[i] = under;
    }
    Words largest = ~least_of_each(inverted);
    Words top = (largest - SMALLEST + TOP_STRIDE - 1) / TOP_STRIDE;
    Words span = codes_of_spans((Ints)(SMALLEST + top * TOP_STRIDE - least_of_each(unders)));
    Words no_zero = (Words)(least_of_each(smallest) != 0) & 1;
    Words headers = (top | (2 * span + no_zero) << 8) & (Words)(largest != 0);
    UNROLLED_FOR(int i = 0; i < WIDTH; i++) {
        uint16_t header = (uint16_t)headers[i];
        memcpy(packed[(first + i) / 2] + (first + i) % 2 * 2, &header, 2);
    }
}

/* A group's levels, as a reader needs them. */
typedef struct {
    float step, base;
    int32_t lowest;
} Ladder;

INLINE Ladder ladder_of(const uint8_t *header, int bits) {
    Spacing spacing = spacing_for(header, bits);
    return (Ladder){spacing.step, (float)top_of(header) + spacing.offset, lowest_level(header[1])};
}

/* How many steps above level 0 each logarithm lies. */
INLINE Floats heights(Ints logs, const uint8_t *header, int bits) {
    return (float)highest_level(bits) - to_floats(top_of(header) - logs) * spacing_for(header, bits).inverse;
}

/* For each value, its level and then its sign in the lowest bit. */
INLINE Words rounded(const float *values, Ints logs, const float *noise, const uint8_t *header, int bits) {
    Ints levels = truncated(heights(logs, header, bits) + load(noise));
    return ((Words)levels << 1 | (Words)load(values) >> 31) & (Words)(logs != 0);
}

/* The values that `rounded` stands for. Any bits above `bits` are ignored. */
INLINE Floats restored(Words codes, const float *noise, Ladder ladder, int bits) {
    Ints levels = (Ints)(codes >> 1) & highest_level(bits);
    Ints logs = truncated((to_floats(levels) - load(noise)) * ladder.step + ladder.base);
    return (Floats)((Ints)powers(logs, codes << 31) & ((levels >= ladder.lowest) & (logs >= SMALLEST_READ)));
}

INLINE uint8_t *packed_block(Slice slice, int64_t block) {
    return slice.bytes + packed_bytes(block, slice.bits);
}

/* Where a block's window into the tables of noise starts. */
INLINE uint64_t noise_window(const Layout *layout, Slice slice, int64_t block) {
    uint64_t key;
    memcpy(&key, slice.bytes, sizeof key);
    return draw(key, (uint64_t)run_of(layout, &slice, block)) % NOISE_PERIOD;
}

INLINE const float *block_noise(const Layout *layout, Slice slice, int64_t block) {
    return noise_table + noise_window(layout, slice, block);
}

/* A lane's eight codes, from row 0 up, make a little-endian number of `bits` bytes, which lie LANES apart.
 * Each group's half of it fits a word, and an odd `bits` makes the halves share a byte. */
INLINE void write_halves(uint8_t *bytes, int bits, Words low, Words high) {
    int whole = bits / 2;
    UNROLLED_FOR(int i = 0; i < whole; i++) {
        store_bytes(bytes + i * LANES, low >> 8 * i);
        store_bytes(bytes + (bits - whole + i) * LANES, high >> (8 * i + bits % 2 * 4));
    }
    if (bits % 2) store_bytes(bytes + whole * LANES, low >> 8 * whole | high << 4);
}

/* One group's half. It may carry stray bits above its four codes. */
INLINE Words read_half(const uint8_t *bytes, int bits, int group) {
    Words half = {0};
    UNROLLED_FOR(int i = 0; i < (bits + 1) / 2; i++)
        half |= load_bytes(bytes + (group * (bits / 2) + i) * LANES) << 8 * i;
    return half >> group * (bits % 2) * 4;
}

INLINE void write_levels(const float *values, const int32_t *logs, const float *noise, int bits,
                         const uint8_t *restrict headers, uint8_t *restrict bytes) {
    EACH_LANE(lane) {
        Words halves[2] = {0};
        UNROLLED_FOR(int row = 0; row < ROWS; row++) {
            int at = row * LANES + lane, group = at / GROUP;
            Words codes = rounded(values + at, load_ints(logs + at), noise + at, headers + 2 * group, bits);
            halves[group] |= codes << row % GROUP_ROWS * bits;
        }
        write_halves(bytes + lane, bits, halves[0], halves[1]);
    }
}

INLINE void compute_group(const uint8_t *packed, int group, const float *noise, int bits,
                          float *restrict values) {
    Ladder ladder = ladder_of(packed + 2 * group, bits);
    EACH_LANE(lane) {
        Words half = read_half(packed + HEADER_BYTES + lane, bits, group);
        UNROLLED_FOR(int row = 0; row < GROUP_ROWS; row++) {
            int at = group * GROUP + row * LANES + lane;
            store(values + at, restored(half >> row * bits, noise + at, ladder, bits));
        }
    }
}

INLINE void look_up_group(const uint8_t *packed, int group, const int32_t *eighths, int bits,
                          const Factors *tables, float *restrict values) {
    float sizes[WIDEST] ALIGNED, top = tops[packed[2 * group]];
    UNROLLED_FOR(int at = 0; at < ENTRIES; at += WIDTH) store(sizes + at, load(tables->levels + at) * top);
    Table by_level = table_of(sizes), by_noise = table_of(tables->eighths);
    EACH_LANE(lane) {
        Words half = read_half(packed + HEADER_BYTES + lane, bits, group);
        UNROLLED_FOR(int row = 0; row < GROUP_ROWS; row++) {
            int at = group * GROUP + row * LANES + lane;
            Floats size = look_up(by_level, half >> (row * bits + 1)) *
                          look_up(by_noise, (Words)load_ints(eighths + at));
            store(values + at, (Floats)((Words)size | (half << (31 - row * bits) & 0x80000000)));
        }
    }
}

INLINE void read_levels(const uint8_t *packed, uint64_t window, int bits, float *restrict values) {
    UNROLLED_FOR(int group = 0; group < 2; group++) {
        const Factors *tables = bits <= TABLE_BITS ? &level_factors[bits][packed[2 * group + 1]] : NULL;
        if (tables && __builtin_expect(packed[2 * group] >= tables->least_top, 1)) {
            look_up_group(packed, group, noise_eighths + window, bits, tables, values);
        } else {
            compute_group(packed, group, noise_table + window, bits, values);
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
        BITS_CASE(3, bits, call)                                                                             \
        BITS_CASE(4, bits, call)                                                                             \
        BITS_CASE(5, bits, call)                                                                             \
        BITS_CASE(6, bits, call)                                                                             \
        BITS_CASE(7, bits, call)                                                                             \
        BITS_CASE(8, bits, call)                                                                             \
    default:                                                                                                 \
        __builtin_unreachable();                                                                             \
    }

/* Blocks that wait until their groups fill a register's lanes. Their values must stay in place until then. */
enum { BATCH = (WIDTH + 1) / 2 };
typedef struct {
    int bits, count;
    const float *values[BATCH], *noise[BATCH];
    uint8_t *packed[BATCH];
} Packer;

APART void flush_packer(Packer *packer) {
    if (!packer->count) return;
    int32_t logs[BATCH * BLOCK] ALIGNED;
    for (unsigned i = (unsigned)packer->count; i < BATCH; i++)
        packer->values[i] = packer->values[0], packer->packed[i] = packer->packed[0];
    for (int first = 0; first < 2 * BATCH; first += WIDTH)
        measure_groups(packer->values, first, logs, packer->packed);
    WITH_CONSTANT(bits, packer->bits, for (int i = 0; i < packer->count; i++) {
        uint8_t *packed = packer->packed[i];
        write_levels(packer->values[i], logs + i * BLOCK, packer->noise[i], bits, packed, packed + HEADER_BYTES);
    })
    packer->count = 0;
}

INLINE void add_to_packer(Packer *packer, const Layout *layout, const float *values, Slice slice,
                          int64_t block) {
    uint8_t *packed = packed_block(slice, block);
    if (run_of(layout, &slice, block) < 0) {
        memset(packed, 0, (size_t)(packed_block(slice, block + 1) - packed));
    } else if (slice.bits == FITTED_BITS) {
        write_fitted(values, packed);
    } else {
        packer->bits = slice.bits;
        packer->values[packer->count] = values;
        packer->noise[packer->count] = block_noise(layout, slice, block);
        packer->packed[packer->count] = packed;
        if (++packer->count == BATCH) flush_packer(packer);
    }
}

APART void unpack_block(const Layout *layout, Slice slice, int64_t block, float *values) {
    const uint8_t *packed = packed_block(slice, block);
    uint64_t window = noise_window(layout, slice, block);
    /* Mixing reads more slices side by side than the processor follows by itself. */
    fetch_ahead(packed, 384, 128);
    if (run_of(layout, &slice, block) < 0) {
        clear(values);
        return;
    }
    if (slice.bits == FITTED_BITS) {
        read_fitted(packed, values);
        return;
    }
    WITH_CONSTANT(bits, slice.bits, read_levels(packed, window, bits, values))
}
