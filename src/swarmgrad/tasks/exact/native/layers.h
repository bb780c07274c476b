/* Kernels that only save passes over memory and calls from Python: norms, embeddings and Muon's iterations.
 */
#pragma once

#include "pointwise.h"
#include "product.h"

/* Forward it writes `out`, `centre` and `gain`. Backward it has a `slope`, and writes `out` and `terms`. */
typedef struct {
    int64_t rows, columns;
    const float *x, *weight, *bias, *slope;
    double eps;
    float *centre, *gain, *out, *terms;
} Norm;

INLINE float row_mean(const float *x, int64_t length) { return row_total(x, length) * F(1. / length); }

static void normalize_row(const Norm *call, int64_t row) {
    int64_t length = call->columns;
    const float *x = call->x + row * length, *weight = call->weight, *bias = call->bias;
    float *out = call->out + row * length, centre = call->centre[row] = row_mean(x, length);
    EACH_VECTOR(i, n, length, Floats y = load(x + i, n) - centre; store(out + i, y * y, n));
    float gain = call->gain[row] = 1 / sqrtf(row_mean(out, length) + F(call->eps));
    EACH_VECTOR(i, n, length, Floats y = (load(x + i, n) - centre) * gain;
                y = weight ? y * load(weight + i, n) : y;
                store(out + i, bias ? y + load(bias + i, n) : y, n));
}

static void normalize_row_backward(const Norm *call, int64_t row, Floats *scaled) {
    int64_t length = call->columns;
    const float *x = call->x + row * length, *slope = call->slope + row * length, *weight = call->weight;
    float *out = call->out + row * length, *terms = call->terms + row * length;
    float centre = call->centre[row], gain = call->gain[row];
    EACH_VECTOR(i, n, length, Floats y = (load(x + i, n) - centre) * gain, s = load(slope + i, n);
                store(terms + i, s * y, n); scaled[i / WIDTH] = s = weight ? s * load(weight + i, n) : s;
                store(out + i, s * y, n));
    float along = row_mean(out, length), level = row_mean((float *)scaled, length);
    EACH_VECTOR(i, n, length, Floats y = (load(x + i, n) - centre) * gain;
                store(out + i, (scaled[i / WIDTH] - (y * along + level)) * gain, n));
}

static void normalize_job(const void *arguments, int64_t item, void *scratch) {
    const Norm *call = arguments;
    int64_t rows = pieces(SHARE, call->columns);
    for (int64_t row = item * rows; row < least(call->rows, (item + 1) * rows); row++) {
        if (call->slope)
            normalize_row_backward(call, row, scratch);
        else
            normalize_row(call, row);
    }
}

static bool normalize(const void *arguments, int threads) {
    const Norm *call = arguments;
    return share_out(normalize_job, call, pieces(call->rows, pieces(SHARE, call->columns)),
                     padded(call->columns, WIDTH) * sizeof(float), threads);
}

/* functions.totals, where whole rows go to each place. Those of place p are order[ends[p - 1]:ends[p]]. */
typedef struct {
    int64_t places, columns;
    const float *x;
    const int64_t *order, *ends;
    float *out;
} Gathering;

INLINE int32_t pattern_of(float x) { return ((Ints)all(x))[0]; }

static void gather_job(const void *arguments, int64_t place, void *scratch) {
    const Gathering *call = arguments;
    int64_t length = call->columns, first = place ? call->ends[place - 1] : 0, end = call->ends[place];
    union {
        int64_t bits;
        double value;
    } *restrict scales = memset(scratch, 0, 2 * length * sizeof(int64_t));
    int64_t *restrict counts = (int64_t *)scratch + length;
    float *restrict out = memset(call->out + place * length, 0, length * sizeof(float));
    for (int64_t at = first; at < end; at++) {
        const float *x = call->x + call->order[at] * length;
        EACH(i, length) {
            int64_t exponent = pattern_of(x[i]) >> 23 & 255;
            scales[i].bits = exponent > scales[i].bits ? exponent : scales[i].bits;
            out[i] += x[i] - x[i];
        }
    }
    EACH(i, length) scales[i].bits = (1023 + 157 - scales[i].bits) << 52;
    for (int64_t at = first; at < end; at++) {
        const float *x = call->x + call->order[at] * length;
        EACH(i, length) counts[i] += (int32_t)((out[i] == 0 ? x[i] : 0) * scales[i].value);
    }
    EACH(i, length) out[i] += (float)(counts[i] / scales[i].value);
}

static bool gather(const void *arguments, int threads) {
    const Gathering *call = arguments;
    return share_out(gather_job, call, call->places, 2 * call->columns * sizeof(int64_t), threads);
}

/* muon.Arithmetic.iterated, on a contiguous matrix. */
typedef struct {
    int64_t rows, columns;
    const float *x, *signs;
    float *out;
    int64_t iterations, parts;
    double linear, cubic, quintic;
} Iterations;

static void copy_transposed(float *to, const float *from, int64_t rows, int64_t columns) {
    for (int64_t r = 0; r < rows; r += WIDTH) {
        for (int64_t c = 0; c < columns; c += WIDTH) {
            Floats square[WIDTH];
            load_panel(square, WIDTH, from + r * columns + c, columns, rows - r, columns - c);
            EACH(i, least(WIDTH, columns - c)) store(to + (c + i) * rows + r, square[i], rows - r);
        }
    }
}

static bool iterate(const void *arguments, int threads) {
    const Iterations *call = arguments;
    bool tall = call->rows > call->columns;
    int64_t size = call->rows * call->columns, side = least(call->rows, call->columns), length = size / side;
    float *gram = allocate((side * side + tall * size) * sizeof(float));
    if (!gram) return false;
    float *x = tall ? gram + side * side : call->out;
    if (tall)
        copy_transposed(x, call->x, length, side);
    else
        memcpy(x, call->x, size * sizeof(float));
    Operand rows = {x, side, length, 1}, grams = {gram, side, side, 1};
    Product first = {rows, rows, length, call->parts, call->signs, .out = gram};
    /* A product has packed its operands before it writes, so it may overwrite them. */
    Product second = {grams, {gram, side, 1, side}, side,       call->parts, call->signs, gram, side,
                      gram,  call->quintic,         call->cubic};
    Product third = {grams,       {x, length, 1, length}, side, call->parts, call->signs, x, length, x, 1,
                     call->linear};
    bool done = true;
    EACH(iteration, call->iterations)
        done = done && product(&first, threads) && product(&second, threads) && product(&third, threads);
    if (tall) copy_transposed(call->out, x, side, length);
    free(gram);
    return done;
}
