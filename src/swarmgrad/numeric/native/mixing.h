/* One sweep over some packed slices. It packs their weighted sum, and finds the lengths and dot products
 * from which clipping.py decides whether the weights were right. */
#pragma once

#include "rounding.h"

/* Sums of products move on to double precision after this many blocks. */
enum { BLOCKS_PER_SUM = 32 };

/* Over this step, rounding adds over half of a value's square as noise. An error that was carried from one
 * such rounding into the next would die out slowly, or even grow. */
#define WIDEST_CARRIED_STEP (3.7f * OCTAVE)

/* Of one lane's rows. */
INLINE void add_products(const Floats *a, const Floats *b, float *restrict sums) {
    Floats even = a[0] * b[0], odd = a[1] * b[1];
    UNROLLED_FOR(int row = 2; row < ROWS; row += 2) {
        even += a[row] * b[row];
        odd += a[row + 1] * b[row + 1];
    }
    store(sums, load(sums) + (even + odd));
}

/* Turns `exact` into what rounding took from it in a block of the result, as a multiple of `gain`. */
static void find_residue(const Layout *layout, const Mix *mix, float *exact, int64_t block) {
    float kept[BLOCK] ALIGNED;
    unpack_block(layout, mix->result, block, kept);
    for (int group = 0; group < 2; group++) {
        const uint8_t *header = packed_block(mix->result, block) + 2 * group;
        float step = mix->result.bits == FITTED_BITS ? 0 : spacing_for(header, mix->result.bits).step;
        float gain = step > WIDEST_CARRIED_STEP ? 0 : (float)mix->residue_gain;
        for (int i = group * GROUP; i < (group + 1) * GROUP; i++) exact[i] = (exact[i] - kept[i]) * gain;
    }
}

static void pack_blocks(const Layout *layout, const float *values, Slice slice, int64_t first, int64_t count) {
    Packer packer = {0};
    for (int64_t i = 0; i < count; i++) add_to_packer(&packer, layout, values + i * BLOCK, slice, first + i);
    flush_packer(&packer);
}

/* `blocks` has room for one block of each part, and `sums` has LANES floats for each of the products. */
INLINE void mix_block(const Layout *layout, const Mix *mix, int64_t block, float *restrict blocks,
                      float *restrict sums, float *restrict total) {
    for (int64_t i = 0; i < mix->count; i++) unpack_block(layout, mix->parts[i], block, blocks + i * BLOCK);
    /* One lane's rows at a time, which stay in registers. */
    EACH_LANE(lane) {
        Floats sum[ROWS] = {0}, part[ROWS];
        for (int64_t i = 0; i < mix->count; i++) {
            EACH_ROW(row) sum[row] += load(blocks + i * BLOCK + row * LANES + lane) * mix->shares[i];
        }
        EACH_ROW(row) {
            sum[row] = (Floats)((Ints)sum[row] & (((Ints)sum[row] & INT32_MAX) >= SMALLEST));
            store(total + row * LANES + lane, sum[row]);
        }
        for (int64_t i = 0; i < mix->count; i++) {
            EACH_ROW(row) part[row] = load(blocks + i * BLOCK + row * LANES + lane);
            add_products(part, part, sums + 2 * i * LANES + lane);
            add_products(part, sum, sums + (2 * i + 1) * LANES + lane);
        }
        add_products(sum, sum, sums + 2 * mix->count * LANES + lane);
    }
}

/* Part i gets its square in `products[2 * i]`, and then its product with the sum. The sum's square is last. */
static bool mix(const Layout *layout, const Mix *mix, double *products) {
    int64_t wanted = 2 * mix->count + 1;
    size_t sum_bytes = (size_t)wanted * LANES * sizeof(float);
    float *blocks = aligned_alloc(64, (size_t)mix->count * BLOCK * sizeof(float));
    float *sums = aligned_alloc(64, sum_bytes);
    bool allocated = blocks && sums;
    memset(products, 0, (size_t)wanted * sizeof(double));
    for (int64_t first = 0; allocated && first < layout->blocks; first += BLOCKS_PER_SUM) {
        memset(sums, 0, sum_bytes);
        float totals[BLOCKS_PER_SUM * BLOCK] ALIGNED;
        int64_t count = layout->blocks - first < BLOCKS_PER_SUM ? layout->blocks - first : BLOCKS_PER_SUM;
        for (int64_t i = 0; i < count; i++) mix_block(layout, mix, first + i, blocks, sums, totals + i * BLOCK);
        pack_blocks(layout, totals, mix->result, first, count);
        if (mix->residue.bytes) {
            for (int64_t i = 0; i < count; i++) find_residue(layout, mix, totals + i * BLOCK, first + i);
            pack_blocks(layout, totals, mix->residue, first, count);
        }
        for (int64_t i = 0; i < wanted; i++) products[i] += sum_lanes(sums + i * LANES);
    }
    free(blocks);
    free(sums);
    return allocated;
}

/* For each column, the factor that shortens its slice to at most `longest`. */
static void project(const Layout *layout, const Slice *columns, const double *longest, double *factors) {
    float values[BLOCK] ALIGNED;
    for (int64_t column = 0; column < layout->columns; column++) {
        double square = 0;
        for (int64_t first = 0; first < layout->blocks; first += BLOCKS_PER_SUM) {
            float sums[LANES] ALIGNED = {0};
            for (int64_t block = first; block < first + BLOCKS_PER_SUM && block < layout->blocks; block++) {
                unpack_block(layout, columns[column], block, values);
                EACH_LANE(lane) {
                    Floats rows[ROWS];
                    EACH_ROW(row) rows[row] = load(values + row * LANES + lane);
                    add_products(rows, rows, sums + lane);
                }
            }
            square += sum_lanes(sums);
        }
        factors[column] = sqrt(square) > longest[column] ? longest[column] / sqrt(square) : 1;
    }
}
