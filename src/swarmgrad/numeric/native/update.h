/* From the committed slices to the next parameters, one block at a time, so that the aggregate never exists
 * as a whole vector. */
#pragma once

#include "clipping.h"
#include "rotation.h"

/* For each column, the factor that shortens its slice to at most `longest`. The caller frees them. */
static double *projections(const Layout *layout, const Slice *columns, double longest) {
    double *factors = malloc((size_t)layout->columns * sizeof(double));
    for (int64_t column = 0; factors && column < layout->columns; column++) {
        double square = 0;
        if (!dot_products(layout, &columns[column], 1, &square)) {
            free(factors);
            return NULL;
        }
        factors[column] = sqrt(square) > longest ? longest / sqrt(square) : 1;
    }
    return factors;
}

static void restore_block(const Layout *layout, Slice slice, int64_t block, double factor, float *values) {
    clear(values);
    add_block(layout, slice, block, (float)factor, values);
    rotate_out(values);
}

/* Fills blocks * width values, with zeros past the vector's end. */
static void decode(const Layout *layout, Slice slice, float *target) {
    float values[BLOCK] ALIGNED;
    for (int64_t block = 0; block < layout->blocks; block++, target += layout->width) {
        int64_t length = run_length(layout, run_start(layout, slice.column, block), layout->floats);
        restore_block(layout, slice, block, 1, values);
        for (int64_t i = 0; i < layout->width; i++) target[i] = i < length ? values[i] : 0;
    }
}

static bool aggregate(const Layout *layout, const Slice *columns, double longest, float *vector) {
    float values[BLOCK] ALIGNED;
    double *factors = projections(layout, columns, longest);
    if (!factors) return false;
    for (int64_t run = 0, start = 0; start < layout->floats; run++, start += layout->width) {
        int64_t column = run % layout->columns;
        restore_block(layout, columns[column], run / layout->columns, factors[column], values);
        memcpy(vector + start, values, (size_t)run_length(layout, start, layout->floats) * sizeof(float));
    }
    free(factors);
    return true;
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

static Rates rates_of(const Optimizer *optimizer) {
    return (Rates){
        .rate = (float)optimizer->rate,
        .weight_decay = (float)optimizer->weight_decay,
        .momentum = (float)optimizer->momentum,
        .beta2 = (float)optimizer->beta2,
        /* An epsilon that rounded to zero would divide by zero. */
        .epsilon = optimizer->epsilon > 0x1p-60 ? (float)optimizer->epsilon : 0x1p-60f,
        .kept = (float)(1 - optimizer->rate * optimizer->weight_decay),
        .mean_gain = (float)(1 - optimizer->momentum),
        .square_gain = (float)(1 - optimizer->beta2),
        .corrected_rate = (float)(optimizer->rate / (1 - power(optimizer->momentum, optimizer->step))),
        .root_correction = (float)(1 / sqrt(1 - power(optimizer->beta2, optimizer->step))),
    };
}

/* AdamW's two moments share a word: the top 16 bits of the mean, then 16 of the square, which needs no sign.
 * Noise is added to the bits that are cut off. That makes the rounding unbiased, so a moment still follows
 * a change that is far smaller than its last bit, as with a beta2 of 0.999. */
#define MEAN_BITS 0xFFFF0000u
enum { SQUARE_SHIFT = 15 };

INLINE void adamw(Rates rates, const float *restrict gradient, int64_t count, uint64_t noise,
                  float *restrict weights, float *restrict moments) {
    uint32_t mean_noise = (uint32_t)noise & ~MEAN_BITS, square_noise = (uint32_t)(noise >> (64 - SQUARE_SHIFT));
    for (int64_t i = 0; i < count; i++) {
        uint32_t both = float_bits(moments[i]);
        float mean = bits_float(both & MEAN_BITS), square = bits_float((both & ~MEAN_BITS) << SQUARE_SHIFT);
        mean = flushed(mean * rates.momentum + gradient[i] * rates.mean_gain);
        square = flushed(square * rates.beta2 + gradient[i] * gradient[i] * rates.square_gain);
        float spread = sqrtf(square) * rates.root_correction + rates.epsilon;
        weights[i] = flushed(weights[i] * rates.kept - mean / spread * rates.corrected_rate);
        moments[i] = bits_float(((float_bits(mean) + mean_noise) & MEAN_BITS) |
                                (float_bits(square) + square_noise) >> SQUARE_SHIFT);
    }
}

INLINE void sgd(Rates rates, const float *restrict gradient, int64_t count, float *restrict weights,
                float *restrict mean) {
    for (int64_t i = 0; i < count; i++) {
        mean[i] = flushed(mean[i] * rates.momentum + (gradient[i] + weights[i] * rates.weight_decay));
        weights[i] = flushed(weights[i] - mean[i] * rates.rate);
    }
}

static bool apply(const Layout *layout, const Slice *columns, double longest, const Optimizer *optimizer) {
    float gradient[BLOCK] ALIGNED;
    double *factors = projections(layout, columns, longest);
    if (!factors) return false;
    Rates rates = rates_of(optimizer);
    uint64_t key = draw(0, (uint64_t)optimizer->step);
    for (int64_t run = 0, start = 0; start < layout->floats; run++, start += layout->width) {
        int64_t column = run % layout->columns;
        restore_block(layout, columns[column], run / layout->columns, factors[column], gradient);
        float *weights = optimizer->parameters + start;
        int64_t trained = run_length(layout, start, optimizer->trainable);
        if (trained && optimizer->adamw) {
            adamw(rates, gradient, trained, draw(key, (uint64_t)run), weights, optimizer->moments + start);
        } else if (trained) {
            sgd(rates, gradient, trained, weights, optimizer->moments + start);
        }
        int64_t length = run_length(layout, start, layout->floats);
        for (int64_t i = trained; i < length; i++) weights[i] = flushed(weights[i] - gradient[i]);
    }
    free(factors);
    return true;
}
