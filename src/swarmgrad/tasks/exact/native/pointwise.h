/* The kernels that pass over memory once or twice: curves, sums, dropout and the loss. */
#pragma once

#include "lanes.h"

/* About how many floats are worth handing to a thread. */
#define SHARE 16384

#define GELU_LINEAR 1.5957691216057308
#define GELU_CUBIC (0.044715 * GELU_LINEAR)

INLINE Floats sigmoid(Floats x) { return 1 / (exponential(-x) + 1); }
INLINE Floats silu(Floats x) { return x * sigmoid(x); }
INLINE Floats inverse_root(Floats x) { return 1 / root(x); }
INLINE Floats normal_density(Floats x) { return exponential(x * x * -0.5f) * F(0.3989422804014327); }
INLINE Floats gelu_tanh_gate(Floats x) { return sigmoid(x * (x * x * F(GELU_CUBIC) + F(GELU_LINEAR))); }
INLINE Floats gelu_tanh(Floats x) { return x * gelu_tanh_gate(x); }

INLINE Floats hyperbolic_tangent(Floats x) {
    Floats s = x * x,
           near = (((s * F(62. / 2835) + F(-17. / 315)) * s + F(2. / 15)) * s + F(-1. / 3)) * s + 1;
    return choose(magnitude(x) < 0.25f, x * near, sigmoid(x + x) * 2 - 1);
}

INLINE Floats silu_slope(Floats x) {
    Floats gate = sigmoid(x);
    return gate * (x * (1 - gate) + 1);
}

INLINE Floats normal_below(Floats x, Floats density) {
    Floats t = 1 / (magnitude(x) * F(0.2316419) + 1);
    Floats y = ((t * F(1.330274429) + F(-1.821255978)) * t + F(1.781477937)) * t + F(-0.356563782);
    Floats tail = density * ((y * t + F(0.31938153)) * t);
    return choose(x < 0, tail, 1 - tail);
}

INLINE Floats gelu(Floats x) { return x * normal_below(x, normal_density(x)); }

INLINE Floats gelu_slope(Floats x) {
    Floats density = normal_density(x);
    return normal_below(x, density) + x * density;
}

INLINE Floats gelu_tanh_slope(Floats x) {
    Floats gate = gelu_tanh_gate(x);
    return gate * (x * (1 - gate) * (x * x * F(3 * GELU_CUBIC) + F(GELU_LINEAR)) + 1);
}

typedef struct {
    int64_t which, count;
    const float *x, *factor;
    float *out;
} Curve;

static void apply_curve(int64_t which, int64_t count, const float *x, const float *factor, float *out) {
#define CASE(number, function)                                                                               \
    case number:                                                                                             \
        EACH_VECTOR(i, n, count, Floats y = function(load(x + i, n));                                        \
                    store(out + i, factor ? y * load(factor + i, n) : y, n));                                \
        break
    switch (which) {
        CASE(0, exponential);
        CASE(1, sigmoid);
        CASE(2, hyperbolic_tangent);
        CASE(3, silu);
        CASE(4, silu_slope);
        CASE(5, gelu);
        CASE(6, gelu_slope);
        CASE(7, gelu_tanh);
        CASE(8, gelu_tanh_slope);
        CASE(9, root);
        CASE(10, inverse_root);
    }
#undef CASE
}

static void curve_job(const void *arguments, int64_t item, void *unused) {
    const Curve *call = arguments;
    int64_t at = item * SHARE;
    apply_curve(call->which, least(SHARE, call->count - at), call->x + at,
                call->factor ? call->factor + at : NULL, call->out + at);
}

static bool curve(const void *arguments, int threads) {
    return share_out(curve_job, arguments, pieces(((const Curve *)arguments)->count, SHARE), 0, threads);
}

/* Sums of int32 values in each lane. Their halves are added apart, which needs no wider lanes. */
typedef struct {
    Ints high, low;
    int64_t carried[WIDTH];
} Sums;

#define CARRY_EVERY 16384

INLINE void add_counts(Ints *high, Ints *low, Floats x) {
    Ints counts = truncated(x);
    *high += counts >> 16;
    *low += counts & 0xFFFF;
}

INLINE void carry(Sums *sums) {
    EACH(l, WIDTH) sums->carried[l] += (int64_t)sums->high[l] * 65536 + sums->low[l];
    sums->high = sums->low = (Ints){0};
}

INLINE Floats counts_per_one(Floats top) { return (Floats)((284 - ((Ints)top >> 23)) << 23); }
INLINE Floats unit_of_counts(Floats top) { return (Floats)((((Ints)top >> 23) - 30) << 23) + (top - top); }

static float row_total(const float *x, int64_t length) {
    Floats top = all(TINY);
    EACH_VECTOR(i, n, length, top = raise_peak(top, load(x + i, n)));
    top = peak_of_lanes(top);
    Floats scale = counts_per_one(top);
    int64_t sum = 0;
    for (int64_t first = 0; first < length; first += CARRY_EVERY) {
        Ints high = {0}, low = {0};
        EACH_VECTOR(i, n, least(CARRY_EVERY, length - first),
                    add_counts(&high, &low, load(x + first + i, n) * scale));
        sum += (int64_t)sum_of_lanes(high) * 65536 + sum_of_lanes(low);
    }
    return (float)sum * unit_of_counts(top)[0];
}

typedef struct {
    int64_t outer, length, inner;
    const float *x;
    float *out;
} Total;

static void row_totals_job(const void *arguments, int64_t item, void *unused) {
    const Total *call = arguments;
    int64_t rows = pieces(SHARE, call->length);
    for (int64_t row = item * rows; row < least(call->outer, (item + 1) * rows); row++)
        call->out[row] = row_total(call->x + row * call->length, call->length);
}

#define STRIP 256

static void column_totals_job(const void *arguments, int64_t item, void *unused) {
    const Total *call = arguments;
    int64_t strips = pieces(call->inner, STRIP), first = item % strips * STRIP, stride = call->inner;
    int64_t width = least(STRIP, stride - first), vectors = pieces(width, WIDTH);
    const float *x = call->x + item / strips * call->length * stride + first;
    Floats top[STRIP / WIDTH], scale[STRIP / WIDTH];
    Sums sums[STRIP / WIDTH];
    EACH(v, vectors) top[v] = all(TINY), sums[v] = (Sums){0};
    EACH(row, call->length)
        EACH_VECTOR(i, n, width, top[i / WIDTH] = raise_peak(top[i / WIDTH], load(x + row * stride + i, n)));
    EACH(v, vectors) scale[v] = counts_per_one(top[v]);
    EACH(row, call->length) {
        EACH_VECTOR(i, n, width, Sums *sum = &sums[i / WIDTH];
                    add_counts(&sum->high, &sum->low, load(x + row * stride + i, n) * scale[i / WIDTH]));
        if ((row + 1) % CARRY_EVERY == 0 || row + 1 == call->length)
            EACH(v, vectors) carry(&sums[v]);
    }
    float *out = call->out + item / strips * stride + first;
    EACH(i, width)
        out[i] = (float)sums[i / WIDTH].carried[i % WIDTH] * unit_of_counts(top[i / WIDTH])[i % WIDTH];
}

static bool total(const void *arguments, int threads) {
    const Total *call = arguments;
    if (call->inner > 1)
        return share_out(column_totals_job, call, call->outer * pieces(call->inner, STRIP), 0, threads);
    return share_out(row_totals_job, call, pieces(call->outer, pieces(SHARE, call->length)), 0, threads);
}

typedef struct {
    int64_t rows, columns;
    const float *x;
    float *out;
    Dropout dropout;
} Drop;

static void drop_job(const void *arguments, int64_t item, void *unused) {
    const Drop *call = arguments;
    const Dropout dropout = call->dropout;
    int64_t rows = pieces(SHARE, call->columns);
    for (int64_t row = item * rows; row < least(call->rows, (item + 1) * rows); row++) {
        Words noise = row_noise(&dropout, (int32_t)row + (Ints){0});
        const float *x = call->x + row * call->columns;
        float *out = call->out + row * call->columns;
        EACH_VECTOR(i, n, call->columns,
                    store(out + i,
                          load(x + i, n) * kept(&dropout, noise + column_noise(&dropout, lanes_from(i))), n));
    }
}

static bool drop(const void *arguments, int threads) {
    const Drop *call = arguments;
    return share_out(drop_job, call, pieces(call->rows, pieces(SHARE, call->columns)), 0, threads);
}

/* `exp_sums` writes `top` and `factor`, its sums. `scaled_exp` reads them, and writes `out`. */
typedef struct {
    int64_t rows, columns;
    const float *x;
    float *top, *factor, *out;
} Exponentials;

static void exp_sums_job(const void *arguments, int64_t row, void *scratch) {
    const Exponentials *call = arguments;
    const float *x = call->x + row * call->columns;
    Floats tops = all(LOWEST), *powers = scratch;
    EACH_VECTOR(i, n, call->columns,
                tops = at_least(tops, choose(lanes_from(0) < (int32_t)n, load(x + i, n), tops)));
    float top = LOWEST;
    EACH(l, WIDTH) top = tops[l] > top ? tops[l] : top;
    EACH_VECTOR(i, n, call->columns, powers[i / WIDTH] = exponential(load(x + i, n) - top));
    float sum = call->factor[row] = row_total(scratch, call->columns);
    call->top[row] = top + (sum - sum);
}

static bool exp_sums(const void *arguments, int threads) {
    const Exponentials *call = arguments;
    return share_out(exp_sums_job, call, call->rows, padded(call->columns, WIDTH) * sizeof(float), threads);
}

static void scaled_exp_job(const void *arguments, int64_t row, void *unused) {
    const Exponentials *call = arguments;
    const float *x = call->x + row * call->columns, top = call->top[row], factor = call->factor[row];
    float *out = call->out + row * call->columns;
    EACH_VECTOR(i, n, call->columns, store(out + i, exponential(load(x + i, n) - top) * factor, n));
}

static bool scaled_exp(const void *arguments, int threads) {
    return share_out(scaled_exp_job, arguments, ((const Exponentials *)arguments)->rows, 0, threads);
}
