/* A short cut for clipping. A pass that cuts no input ends at their weighted mean, and if none is cut as seen
 * from there either, that is the result. One sweep can write the mean and check this, with two dot products
 * for each input where the general rule needs one for each pair. */
#pragma once

#include "clipping.h"

/* Packs one block of the groups' mean, and also leaves it, to the nearest tick, in `groups[count]`. */
INLINE void average_block(const Layout *layout, Group *groups, const double *shares, int64_t count,
                          Slice result, int64_t block) {
    float total[BLOCK] ALIGNED, heights[BLOCK] ALIGNED;
    int place = (int)(block % GROUP);
    clear(total);
    for (int64_t i = 0; i < count; i++)
        add_ticks(&groups[i].ticks[place], (float)shares[i] * groups[i].sizes[place], total);
    pack_block(layout, total, largest_magnitude(total), result, block);
    Group *mean = &groups[count];
    mean->sizes[place] = tick_size(result, block);
    count_ticks(total, mean->sizes[place], result.bits, heights);
    EACH_VECTOR(at) store(heights + at, load(heights + at) + 0.5f);
    int16_t zero = (int16_t)reach(result.bits);
    EACH_LANE(lane) {
        EACH_PAIR_ROW(row) PAIRS_AT(&mean->ticks[place], row, lane) = whole_ticks(heights, row, lane) - zero;
    }
}

/* Sweeps one in `stride` of the groups of blocks. Input i gets its square in `products[2 * i]`, and then
 * its product with the mean. The mean's own square comes last. */
static bool average(const Layout *layout, const Slice *inputs, const double *shares, int64_t count,
                    int stride, Slice result, double *products) {
    int64_t wanted = 2 * count + 1;
    size_t sum_bytes = (size_t)wanted * LANES * sizeof(float);
    Group *groups = aligned_alloc(64, (size_t)(count + 1) * sizeof(Group));
    float *sums = aligned_alloc(64, sum_bytes);
    bool allocated = groups && sums;
    for (int64_t first = 0; allocated && first < layout->blocks; first += stride * BLOCKS_PER_SUM) {
        memset(sums, 0, sum_bytes);
        for (int64_t block = first; block < first + stride * BLOCKS_PER_SUM && block < layout->blocks;
             block += stride * GROUP) {
            for (int64_t i = 0; i < count; i++) unpack_group(layout, inputs[i], block, &groups[i]);
            if (block + GROUP > layout->blocks) groups[count] = (Group){0};
            for (int64_t next = block; next < block + GROUP && next < layout->blocks; next++)
                average_block(layout, groups, shares, count, result, next);
            for (int64_t i = 0; i <= count; i++) {
                add_product(&groups[i], &groups[i], sums + 2 * i * LANES);
                if (i < count) add_product(&groups[i], &groups[count], sums + (2 * i + 1) * LANES);
            }
        }
        for (int64_t i = 0; i < wanted; i++) products[i] += sum_lanes(sums + i * LANES);
    }
    free(groups);
    free(sums);
    return allocated;
}

/* Whether the rule ends at the mean, given what `average` found. `distances` is scratch space. */
static bool ends_at_mean(const double *products, const int64_t *weights, const double *shares, int64_t count,
                         double radius, double *distances, Clipped *report) {
    for (int64_t i = 0; i < count; i++) distances[i] = root(products[2 * i]);
    /* The first pass starts from zero, and ends at most this far from the mean. */
    double limit = limit_for(distances, weights, count, radius), slack = 0;
    for (int64_t i = 0; i < count; i++) {
        if (distances[i] > limit) slack += shares[i] * (distances[i] - limit);
    }
    double farthest = 0;
    for (int64_t i = 0; i < count; i++) {
        distances[i] = root(products[2 * i] - 2 * products[2 * i + 1] + products[2 * count]);
        farthest = distances[i] > farthest ? distances[i] : farthest;
    }
    *report = (Clipped){weighted_median(distances, weights, count), root(products[2 * count])};
    return farthest + slack <= radius && farthest + slack <= MEDIAN_MULTIPLE * (report->spread - slack);
}

typedef enum { OUT_OF_MEMORY, CUT, UNCUT } Attempt;

static Attempt try_mean(const Layout *layout, const Slice *inputs, const int64_t *weights, int64_t count,
                        double radius, int stride, Slice result, Clipped *report) {
    double *shares = calloc((size_t)(4 * count + 1), sizeof(double));
    if (!shares) return OUT_OF_MEMORY;
    double *distances = shares + count, *products = distances + count;
    pull(distances, weights, count, 0, shares); /* At distance zero, each gets its whole weight. */
    Attempt attempt = OUT_OF_MEMORY;
    if (average(layout, inputs, shares, count, stride, result, products))
        attempt = ends_at_mean(products, weights, shares, count, radius, distances, report) ? UNCUT : CUT;
    free(shares);
    return attempt;
}

/* `clip`, for inputs that are often uncut. A sample tells whether the sweep is worth trying. An attacker can
 * fool the sample, which wastes the sweep but changes no result. */
static bool clip_alike(const Layout *layout, const Slice *inputs, const int64_t *weights, int64_t count,
                       double radius, Slice result, Clipped *report) {
    enum { STRIDE = 31 };
    int64_t groups = (layout->blocks + GROUP - 1) / GROUP, sampled = (groups + STRIDE - 1) / STRIDE;
    double shorter = radius * sqrt((double)sampled / (double)groups);
    Attempt attempt = try_mean(layout, inputs, weights, count, shorter, STRIDE, result, report);
    if (attempt == UNCUT) attempt = try_mean(layout, inputs, weights, count, radius, 1, result, report);
    /* Falling back for lack of memory would give this peer another spread than the others sign. */
    if (attempt != CUT) return attempt == UNCUT;
    return clip(layout, inputs, weights, count, radius, result, report);
}
