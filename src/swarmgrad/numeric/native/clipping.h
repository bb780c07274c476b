/* Centered clipping. Each centre is a weighted sum of the inputs, so its distances from them follow from
 * their dot products. One pass over the data finds those, and a second writes the result. */
#pragma once

#include "rounding.h"

enum { PASSES = 3 };
#define MEDIAN_MULTIPLE 1.5

/* Dot products take GROUP blocks at a time, and move on to double precision after BLOCKS_PER_SUM. */
enum { GROUP = 4, BLOCKS_PER_SUM = 16 * GROUP };

typedef struct {
    Ticks ticks[GROUP];
    float sizes[GROUP];
} Group;

INLINE void unpack_group(const Layout *layout, Slice slice, int64_t first, Group *group) {
    for (int i = 0; i < GROUP; i++) {
        if (first + i < layout->blocks) {
            unpack_block(layout, slice, first + i, &group->ticks[i]);
            group->sizes[i] = tick_size(slice, first + i);
        } else {
            group->ticks[i] = (Ticks){0};
            group->sizes[i] = 0;
        }
    }
}

INLINE void add_product(const Group *a, const Group *b, float *restrict sums) {
    EACH_LANE(lane) {
        Floats sum = load(sums + lane);
        UNROLLED_FOR(int i = 0; i < GROUP; i++) {
            sum += multiply_ticks(&a->ticks[i], &b->ticks[i], lane) * (a->sizes[i] * b->sizes[i]);
        }
        store(sums + lane, sum);
    }
}

/* `sums` has LANES floats for each pair of inputs, in the order (0, 0), (1, 0), (1, 1), (2, 0)... */
INLINE void add_products(const Group *restrict groups, int64_t count, float *restrict sums) {
    for (const Group *a = groups; a < groups + count; a++) {
        for (const Group *b = groups; b <= a; b++, sums += LANES) add_product(a, b, sums);
    }
}

static bool dot_products(const Layout *layout, const Slice *inputs, int64_t count, double *products) {
    size_t sum_bytes = (size_t)(count * (count + 1) / 2) * LANES * sizeof(float);
    Group *groups = aligned_alloc(64, (size_t)count * sizeof(Group));
    float *sums = aligned_alloc(64, sum_bytes);
    bool allocated = groups && sums;
    for (int64_t first = 0; allocated && first < layout->blocks; first += BLOCKS_PER_SUM) {
        memset(sums, 0, sum_bytes);
        for (int64_t block = first; block < first + BLOCKS_PER_SUM && block < layout->blocks;
             block += GROUP) {
            for (int64_t i = 0; i < count; i++) unpack_group(layout, inputs[i], block, &groups[i]);
            add_products(groups, count, sums);
        }
        const float *sum = sums;
        for (int64_t i = 0; i < count; i++) {
            for (int64_t j = 0; j <= i; j++, sum += LANES) {
                products[i * count + j] += sum_lanes(sum);
                products[j * count + i] = products[i * count + j];
            }
        }
    }
    free(groups);
    free(sums);
    return allocated;
}

/* The smallest value that at least half of the weight does not exceed. */
static double weighted_median(const double *values, const int64_t *weights, int64_t count) {
    double median = INFINITY;
    for (int64_t i = 0; i < count; i++) {
        if (values[i] >= median) continue;
        int64_t balance = 0;
        for (int64_t j = 0; j < count; j++) balance += values[j] <= values[i] ? weights[j] : -weights[j];
        if (balance >= 0) median = values[i];
    }
    return median;
}

/* Cancellation can leave a square slightly under zero. */
INLINE double root(double square) { return square > 0 ? sqrt(square) : 0; }

/* Finds each input's distance from the centre that `shares` describe, and returns that centre's length. */
static double locate(const double *products, const double *shares, int64_t count, double *distances) {
    double square = 0;
    for (int64_t i = 0; i < count; i++) {
        double along = 0;
        for (int64_t j = 0; j < count; j++) along += products[i * count + j] * shares[j];
        square += along * shares[i];
        distances[i] = products[i * count + i] - 2 * along;
    }
    for (int64_t i = 0; i < count; i++) distances[i] = root(distances[i] + square);
    return root(square);
}

/* No offset from the centre counts for more than this length. */
static double limit_for(const double *distances, const int64_t *weights, int64_t count, double radius) {
    double usual = MEDIAN_MULTIPLE * weighted_median(distances, weights, count);
    return usual < radius ? usual : radius;
}

/* Moves the centre by the weighted mean of the inputs' offsets, each cut to a length of `limit`. */
static void pull(const double *distances, const int64_t *weights, int64_t count, double limit,
                 double *shares) {
    double total = 0, moved = 0;
    for (int64_t i = 0; i < count; i++) {
        total += (double)weights[i];
        moved += (double)weights[i] * (distances[i] > limit ? limit / distances[i] : 1);
    }
    for (int64_t i = 0; i < count; i++) {
        double gained = (double)weights[i] * (distances[i] > limit ? limit / distances[i] : 1);
        shares[i] = (shares[i] * (total - moved) + gained) / total;
    }
}

static void combine(const Layout *layout, const Slice *inputs, const double *shares, int64_t count,
                    Slice result) {
    float total[BLOCK] ALIGNED;
    for (int64_t block = 0; block < layout->blocks; block++) {
        clear(total);
        for (int64_t i = 0; i < count; i++) add_block(layout, inputs[i], block, (float)shares[i], total);
        pack_block(layout, total, largest_magnitude(total), result, block);
    }
}

static bool clip(const Layout *layout, const Slice *inputs, const int64_t *weights, int64_t count,
                 double radius, Slice result, Clipped *report) {
    double *products = calloc((size_t)(count * (count + 2)), sizeof(double));
    bool allocated = products && dot_products(layout, inputs, count, products);
    if (allocated) {
        double *shares = products + count * count, *distances = shares + count;
        for (int pass = 0;; pass++) {
            report->norm = locate(products, shares, count, distances);
            if (pass == PASSES) break;
            pull(distances, weights, count, limit_for(distances, weights, count, radius), shares);
        }
        report->spread = weighted_median(distances, weights, count);
        combine(layout, inputs, shares, count, result);
    }
    free(products);
    return allocated;
}
