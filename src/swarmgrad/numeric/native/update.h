/* From the committed slices to the next parameters, one block at a time, so that the aggregate never exists
 * as a whole vector. */
#pragma once

#include "hashing.h"
#include "rounding.h"
#include "runs.h"

static void restore_block(const Layout *layout, Slice slice, int64_t block, double factor, float *values) {
    unpack_block(layout, slice, block, values);
    if (factor == 1) return;
    float scale = factor < SMALLEST_SHARE ? 0 : (float)factor;
    EACH_VECTOR(at) store(values + at, load(values + at) * scale);
}

INLINE void copy_run(float *target, const float *values, int64_t length) {
    if (length == BLOCK) {
        EACH_VECTOR(at) store(target + at, load(values + at));
    } else {
        memcpy(target, values, (size_t)length * sizeof(float));
    }
}

/* An ordinary store first reads its cache line from memory, a waste if the array is only written. */
INLINE void stream_run(float *target, const float *values, int64_t length) {
#ifdef STREAM
    if (length == BLOCK && (uintptr_t)target % 16 == 0) {
        UNROLLED_FOR(int at = 0; at < BLOCK; at += 4) STREAM(target + at, values + at);
        return;
    }
#endif
    copy_run(target, values, length);
}

/* Fills blocks * width values, with zeros past the vector's end. */
static void decode(const Layout *layout, Slice slice, float *target) {
    float values[BLOCK] ALIGNED;
    for (int64_t block = 0; block < layout->blocks; block++, target += layout->width) {
        int64_t length = run_length(layout, run_start(layout, slice, block), layout->floats);
        restore_block(layout, slice, block, 1, values);
        for (int64_t i = 0; i < layout->width; i++) target[i] = i < length ? values[i] : 0;
    }
}

INLINE void restore_run(const Aggregate *whole, int64_t run, float *values) {
    const Layout *layout = &whole->layout;
    int64_t column = column_of(layout, run);
    int64_t block = run / layout->pieces * layout->widest + run % layout->pieces - whole->columns[column].first;
    restore_block(layout, whole->columns[column], block, whole->factors[column], values);
}

typedef struct {
    const Aggregate *whole;
    int64_t start;
    float *target;
} Restoring;

static void restore_stretch(void *pointer, int64_t at, int64_t stop) {
    const Restoring job = *(Restoring *)pointer;
    float values[BLOCK] ALIGNED;
    int64_t width = job.whole->layout.width, run = (job.start + at) / width;
    for (int64_t skipped = job.start + at - run * width, length; at < stop; at += length, skipped = 0) {
        restore_run(job.whole, run++, values);
        length = width - skipped < stop - at ? width - skipped : stop - at;
        copy_run(job.target + at, values + skipped, length);
    }
}

static void aggregate(const Aggregate *whole, int64_t start, int64_t stop, float *target) {
    Restoring job = {whole, start, target};
    spread(restore_stretch, &job, stop - start, STRETCH_FLOATS);
}

/* The norm of the aggregate's first floats. Each place in a run has a sum of its own, which fixes the order. */
static double length_of(const Aggregate *whole, int64_t floats) {
    float values[BLOCK] ALIGNED;
    double sums[BLOCK] = {0}, total = 0;
    for (int64_t run = 0, start = 0; start < floats; run++, start += whole->layout.width) {
        restore_run(whole, run, values);
        int64_t length = run_length(&whole->layout, start, floats);
        for (int64_t i = 0; i < length; i++) sums[i] += (double)values[i] * values[i];
    }
    for (int i = 0; i < BLOCK; i++) total += sums[i];
    return sqrt(total);
}

/* Repeated squaring, since `pow` differs between machines. */
static double power(double base, int64_t exponent) {
    double result = 1;
    for (; exponent; exponent /= 2, base *= base) {
        if (exponent % 2) result *= base;
    }
    return result;
}

/* Idle moments would decay into subnormal numbers, which are slow, and a NaN's bits depend on the
 * processor. Both become zero. */
INLINE float flushed(float value) { return fabsf(value) >= 0x1p-120f ? value : 0; }

typedef struct {
    float rate, weight_decay, momentum, beta2, epsilon;
    float kept, mean_gain, square_gain, corrected_rate, root_correction;
} Rates;

static Rates rates_of(const Update *update, const Span *span) {
    int64_t step = update->step - span->skips;
    return (Rates){
        .rate = (float)span->rate,
        .weight_decay = (float)span->weight_decay,
        .momentum = (float)update->momentum,
        .beta2 = (float)update->beta2,
        /* An epsilon that rounded to zero would divide by zero. */
        .epsilon = update->epsilon > 0x1p-60 ? (float)update->epsilon : 0x1p-60f,
        .kept = update->rule == RULE_ADAM ? 1 : (float)(1 - span->rate * span->weight_decay),
        .mean_gain = (float)(1 - update->momentum),
        .square_gain = (float)(1 - update->beta2),
        .corrected_rate = (float)(span->rate / (1 - power(update->momentum, step))),
        .root_correction = (float)(1 / sqrt(1 - power(update->beta2, step))),
    };
}

/* AdamW's two moments share a word: the top 16 bits of the mean, then 16 of the square, which needs no sign.
 * Noise is added to the bits that are cut off. That makes the rounding unbiased, so a moment still follows
 * a change that is far smaller than its last bit, as with a beta2 of 0.999. */
#define MEAN_BITS 0xFFFF0000u
enum { SQUARE_SHIFT = 15 };

/* Both optimizers turn `values` from a gradient into the new weights. */
INLINE void adamw(Rates rates, float *restrict values, int64_t count, const float *restrict weights,
                  float *restrict moments, uint64_t noise, bool moves_weights, bool moves_moments) {
    uint32_t mean_noise = (uint32_t)noise & ~MEAN_BITS;
    uint32_t square_noise = (uint32_t)(noise >> (64 - SQUARE_SHIFT));
    for (int64_t i = 0; i < count; i++) {
        uint32_t both = float_bits(moments[i]);
        float mean = bits_float(both & MEAN_BITS), square = bits_float((both & ~MEAN_BITS) << SQUARE_SHIFT);
        mean = flushed(mean * rates.momentum + values[i] * rates.mean_gain);
        square = flushed(square * rates.beta2 + values[i] * values[i] * rates.square_gain);
        if (moves_weights) {
            float spread = sqrtf(square) * rates.root_correction + rates.epsilon;
            values[i] = flushed(weights[i] * rates.kept - mean / spread * rates.corrected_rate);
        }
        if (moves_moments) {
            moments[i] = bits_float(((float_bits(mean) + mean_noise) & MEAN_BITS) |
                                    (float_bits(square) + square_noise) >> SQUARE_SHIFT);
        }
    }
}

INLINE void sgd(Rates rates, float *restrict values, int64_t count, const float *restrict weights,
                float *restrict moments, bool nesterov, bool moves_moments) {
    for (int64_t i = 0; i < count; i++) {
        float slope = values[i] + weights[i] * rates.weight_decay;
        float mean = flushed(moments[i] * rates.momentum + slope);
        values[i] = flushed(weights[i] - (nesterov ? mean * rates.momentum + slope : mean) * rates.rate);
        if (moves_moments) moments[i] = mean;
    }
}

INLINE void short_sgd(Rates rates, float *restrict values, int64_t count, const float *restrict weights,
                      uint16_t *restrict halves, uint64_t noise, bool nesterov, bool moves_moments) {
    float moments[BLOCK] ALIGNED;
    for (int64_t i = 0; i < count; i++) moments[i] = bits_float((uint32_t)halves[i] << 16);
    sgd(rates, values, count, weights, moments, nesterov, moves_moments);
    for (int64_t i = 0; moves_moments && i < count; i++) {
        halves[i] = (uint16_t)((float_bits(moments[i]) + ((uint32_t)noise & ~MEAN_BITS)) >> 16);
    }
}

/* A buffer that is small beside its step may change sign. Otherwise only rounding may have carried the step
 * that far, and a variance must stay positive. So the buffer shrinks instead, and a true crossing follows. */
INLINE float moved_buffer(float value, float step) {
    float moved = value - step;
    bool crosses = value > 0 ? moved <= 0 : moved >= 0;
    return flushed(crosses && fabsf(step) <= 64 * fabsf(value) ? value / 16 : moved);
}

INLINE void update_runs(const Update *update, int64_t start, int64_t stop, float *piece,
                        bool moves_weights, bool moves_moments) {
    float values[BLOCK] ALIGNED;
    const Layout *layout = &update->aggregate.layout;
    const Span *span = update->spans;
    while (span->stop <= start && span->stop < update->trainable) span++;
    Rates rates = rates_of(update, span);
    uint64_t key = draw(0, (uint64_t)update->step);
    int64_t edge = 0;
    for (int64_t run = start / layout->width; start < stop; run++, start += layout->width) {
        restore_run(&update->aggregate, run, values);
        const float *weights = update->before + start;
        int64_t trained = run_length(layout, start, update->trainable);
        if (trained && update->moments) fetch_ahead(update->moments + start, 2048, sizeof values);
        if (moves_weights) fetch_ahead(weights, 2048, sizeof values);
        double gain = update->gains[start / update->stripe * layout->columns + column_of(layout, run)];
        for (int64_t i = 0; gain != 1 && i < trained; i++) values[i] *= (float)gain;
        for (int64_t at = 0, end; at < trained; at = end) {
            while (span->stop <= start + at) rates = rates_of(update, ++span);
            end = span->stop < start + trained ? span->stop - start : trained;
            if (span->skips == RESTING) {
                for (int64_t i = at; i < end; i++) values[i] = weights[i];
                continue;
            }
            if (update->rule == RULE_ADAM) {
                for (int64_t i = at; i < end; i++) values[i] += weights[i] * rates.weight_decay;
            }
            if (update->rule != RULE_SGD) {
                adamw(rates, values + at, end - at, weights + at, update->moments + start + at,
                      draw(key, (uint64_t)run), moves_weights, moves_moments);
            } else if (update->halves) {
                short_sgd(rates, values + at, end - at, weights + at, update->halves + start + at,
                          draw(key, (uint64_t)run), update->nesterov, moves_moments);
            } else {
                sgd(rates, values + at, end - at, weights + at, update->moments + start + at, update->nesterov,
                    moves_moments);
            }
        }
        if (!moves_weights) continue;
        int64_t length = run_length(layout, start, layout->floats);
        for (int64_t i = trained, end; i < length; i = end) {
            while (edge < update->edge_count && update->edges[edge] <= start + i) edge++;
            bool ends_here = edge < update->edge_count && update->edges[edge] < start + length;
            end = ends_here ? update->edges[edge] - start : length;
            if (edge % 2) {
                for (int64_t at = i; at < end; at++) values[at] = flushed(weights[at] - values[at]);
            } else {
                for (int64_t at = i; at < end; at++) values[at] = moved_buffer(weights[at], values[at]);
            }
        }
        if (update->after == update->before) {
            copy_run(update->after + start, values, length);
        } else {
            stream_run(update->after + start, values, length);
        }
        if (!piece) continue;
        copy_run(piece, values, length);
        piece += length;
    }
#ifdef STREAM
    END_STREAM();
#endif
}

/* Each case is compiled by itself, without the work that it skips. */
static void update_piece(const Update *update, int64_t start, int64_t stop, float *piece) {
    if (update->after && update->moves_moments) {
        update_runs(update, start, stop, piece, true, true);
    } else if (update->after) {
        update_runs(update, start, stop, piece, true, false);
    } else if (update->moves_moments) {
        update_runs(update, start, stop, piece, false, true);
    }
}

typedef struct {
    const Update *updates;
    int64_t count, start;
    float *piece;
    Sums *sums;
} Updating;

static uint64_t sum_of_words(const void *words, int64_t start, int64_t stop) {
    Checksum job = {words, 0, 0};
    if (start < stop) add_words(&job, start, stop);
    return job.sum;
}

/* Halves count in pairs, and an odd one at the end as its value. `start` is even. */
static uint64_t sum_of_moments(const Update *update, int64_t start, int64_t stop) {
    if (stop > update->trainable) stop = update->trainable;
    if (start >= stop) return 0;
    if (!update->halves) return sum_of_words(update->moments, start, stop);
    return sum_of_words(update->halves, start / 2, stop / 2) + (stop % 2 ? update->halves[stop - 1] : 0);
}

static void update_stretch(void *pointer, int64_t first, int64_t stop) {
    const Updating job = *(Updating *)pointer;
    const Update *last = &job.updates[job.count - 1];
    int64_t start = job.start + first, end = job.start + stop;
    if (job.sums) {
        uint64_t read = sum_of_moments(last, start, end);
        for (int64_t i = 0; i < job.count; i++) read += sum_of_words(job.updates[i].before, start, end);
        job.sums->read += read;
    }
    for (int64_t i = 0; i < job.count; i++)
        update_piece(&job.updates[i], start, end, job.piece ? job.piece + first : NULL);
    if (!job.sums) return;
    job.sums->moments += sum_of_moments(last, start, end);
    if (last->after && !job.piece) job.sums->written += sum_of_words(last->after, start, end);
}

/* `start` must be the start of a run. Unless `piece` is NULL, the new parameters go there too. Unless
 * `sums` is NULL, all updates must be of the same moments. */
static void update(const Update *updates, int64_t count, int64_t start, int64_t stop, float *piece, Sums *sums) {
    Updating job = {updates, count, start, piece, sums};
    if (count) spread(update_stretch, &job, stop - start, piece_floats(updates, count));
}
