/* One sweep over some packed slices. It packs their weighted sum, and finds the lengths and dot products
 * from which clipping.py decides whether the weights were right. */
#pragma once

#include "rounding.h"

/* Sums of products move on to double precision after this many blocks. */
enum { BLOCKS_PER_SUM = 32 };

/* Of one lane's rows. */
INLINE void add_products(const Floats *a, const Floats *b, float *restrict sums) {
    Floats even = a[0] * b[0], odd = a[1] * b[1];
    UNROLLED_FOR(int row = 2; row < ROWS; row += 2) {
        even += a[row] * b[row];
        odd += a[row + 1] * b[row + 1];
    }
    store(sums, load(sums) + (even + odd));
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

typedef struct {
    const Layout *layout;
    const Mix *mix;
    double *products; /* Those of each stretch. */
    atomic_bool failed;
} Mixing;

static void mix_stretch(void *pointer, int64_t first, int64_t stop) {
    Mixing *job = pointer;
    const Layout *layout = job->layout;
    const Mix *mix = job->mix;
    int64_t wanted = 2 * mix->count + 1;
    double *products = job->products + first / STRETCH_BLOCKS * wanted;
    size_t sum_bytes = (size_t)wanted * LANES * sizeof(float);
    float *blocks = aligned_alloc(64, (size_t)mix->count * BLOCK * sizeof(float));
    float *sums = aligned_alloc(64, sum_bytes);
    if (!blocks || !sums) job->failed = true;
    for (; blocks && sums && first < stop; first += BLOCKS_PER_SUM) {
        memset(sums, 0, sum_bytes);
        float totals[BLOCKS_PER_SUM * BLOCK] ALIGNED;
        int64_t count = stop - first < BLOCKS_PER_SUM ? stop - first : BLOCKS_PER_SUM;
        for (int64_t i = 0; i < count; i++) mix_block(layout, mix, first + i, blocks, sums, totals + i * BLOCK);
        pack_blocks(layout, totals, mix->result, first, count);
        for (int64_t i = 0; i < wanted; i++) products[i] += sum_lanes(sums + i * LANES);
    }
    free(blocks);
    free(sums);
}

/* Part i gets its square in `products[2 * i]`, and then its product with the sum. The sum's square is last. */
static bool mix(const Layout *layout, const Mix *mix, double *products) {
    int64_t wanted = 2 * mix->count + 1, all = ((layout->blocks - 1) / STRETCH_BLOCKS + 1) * wanted;
    Mixing job = {layout, mix, calloc((size_t)all, sizeof(double)), false};
    if (!job.products) return false;
    spread(mix_stretch, &job, layout->blocks, STRETCH_BLOCKS);
    memset(products, 0, (size_t)wanted * sizeof(double));
    for (int64_t i = 0; i < all; i++) products[i % wanted] += job.products[i];
    free(job.products);
    return !job.failed;
}
