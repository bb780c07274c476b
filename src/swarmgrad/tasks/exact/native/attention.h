/* attention.py, one head at a time. Whole numbers are held and multiplied as floats. */
#pragma once

#include "pointwise.h"

#define BLOCK 64
#define PANELS (BLOCK / WIDTH)
#define LONGEST_SNAP 256
/* How many sums are kept in registers. Features are padded to a multiple of 16. */
#define SUMS (WIDTH == 16 ? 16 : 8)

typedef struct {
    float *x;
    int64_t batch_stride, head_stride, stride;
} Heads;

typedef struct {
    int64_t batch, heads, queries, keys, features, causal;
    double scale;
    Dropout dropout;
    float *top, *mass;
    int64_t backward;
    Heads query, key, value, bias, output, slope, query_slope, key_slope, value_slope;
} Attention;

/* One head's matrix, snapped for dot products along its rows or for weighted sums of them. */
typedef struct {
    float *wholes, *units;
} Snapped;

INLINE float *head_of(const Attention *call, const Heads *tensor, int64_t head) {
    return tensor->x + head / call->heads * tensor->batch_stride + head % call->heads * tensor->head_stride;
}

static float *take(float **scratch, int64_t floats) { return (*scratch += floats) - floats; }

/* A copy of one head's matrix whose rows are adjacent, which keeps them apart in the cache. */
static Heads gathered(const Attention *call, const Heads *tensor, int64_t head, int64_t rows,
                      float **scratch) {
    int64_t features = padded(call->features, 16);
    const float *x = head_of(call, tensor, head);
    Floats *to = (Floats *)take(scratch, rows * features);
    EACH(row, rows) {
        for (int64_t c = 0; c < features; c += WIDTH) {
            __builtin_prefetch(x + (row + 16) * tensor->stride + c, 0, 2);
            to[(row * features + c) / WIDTH] = load(x + row * tensor->stride + c, call->features - c);
        }
    }
    return (Heads){(float *)to, .stride = features};
}

/* The call for one head, with attention.conditioned applied to copies. */
static Attention conditioned(const Attention *given, int64_t head, float *factors, float *inverses,
                             float **scratch) {
    Attention call = *given;
    call.query = gathered(given, &given->query, head, call.queries, scratch);
    call.key = gathered(given, &given->key, head, call.keys, scratch);
    call.value = gathered(given, &given->value, head, call.keys, scratch);
    for (int64_t c = 0, step = call.key.stride / WIDTH; c < call.key.stride; c += WIDTH) {
        Floats *query = (Floats *)(call.query.x + c), *key = (Floats *)(call.key.x + c);
        Floats top = all(TINY), high = *key, low = *key, size = all(0);
        EACH(i, call.queries) top = raise_peak(top, query[i * step]);
        EACH(i, call.keys) {
            Floats x = key[i * step];
            high = at_least(high, x), low = at_most(low, x), size = raise_peak(size, x);
        }
        high *= 0.5f, low *= 0.5f;
        Floats factor = evener(top, at_least(high - low, all(TINY))), inverse = 1 / factor;
        Floats centre = high + low + (size - size);
        EACH(i, call.queries) query[i * step] *= factor;
        EACH(i, call.keys) key[i * step] = (key[i * step] - centre) * inverse;
        store(factors + c, factor, WIDTH), store(inverses + c, inverse, WIDTH);
    }
    return call;
}

/* products.snap along `count` vectors, which go to `out`, `stride` floats apart. Returns the units. */
INLINE Floats snap(Floats *x, int64_t count, float length, float *out, int64_t stride) {
    Floats top = all(TINY);
    EACH(i, count) top = raise_peak(top, x[i]);
    Floats inverse = 1 / top;
    Ints squares = LONGEST_SNAP + (Ints){0};
    EACH(i, count) x[i] *= inverse, squares += truncated(x[i] * x[i] * 0x1p22f);
    Floats scale = at_most(1 / root(to_floats(squares)) * (length * 0x1p11f), all(2047));
    EACH(i, count) store(out + i * stride, rounded(x[i] * scale), WIDTH);
    return top / scale;
}

/* Laid out as [block][feature][position], with a unit for each position. */
static Snapped snap_rows(const Attention *call, const Heads *tensor, int64_t head, int64_t rows,
                         float **scratch) {
    int64_t features = padded(call->features, 16), length = padded(rows, BLOCK);
    Snapped result = {take(scratch, length * features), NULL};
    result.units = take(scratch, length);
    const float *x = head_of(call, tensor, head);
    for (int64_t row = 0; row < length; row += WIDTH) {
        Floats panel[LONGEST_SNAP];
        load_panel(panel, features, x + row * tensor->stride, tensor->stride, rows - row, call->features);
        float *out = result.wholes + row / BLOCK * BLOCK * features + row % BLOCK;
        store(result.units + row, snap(panel, features, 4080, out, BLOCK), WIDTH);
    }
    return result;
}

/* Laid out as [position][feature], with a unit for each block and feature. */
static Snapped snap_columns(const Attention *call, const Heads *tensor, int64_t head, int64_t rows,
                            float **scratch) {
    int64_t features = padded(call->features, 16), length = padded(rows, BLOCK);
    Snapped result = {take(scratch, length * features), NULL};
    result.units = take(scratch, length / BLOCK * features);
    const float *x = head_of(call, tensor, head);
    for (int64_t row = 0; row < length; row += BLOCK) {
        for (int64_t c = 0; c < features; c += WIDTH) {
            Floats block[BLOCK];
            EACH(i, BLOCK)
                block[i] = load(x + (row + i) * tensor->stride + c, row + i < rows ? call->features - c : 0);
            Floats units = snap(block, BLOCK, 2040, result.wholes + row * features + c, features);
            store(result.units + row / BLOCK * features + c, units, WIDTH);
        }
    }
    return result;
}

/* For each of SUMS adjacent columns of `numbers`, the sum of `count` vectors weighted by that column. */
INLINE void weighted_sums(Floats sums[SUMS], const Floats *vectors, int64_t spacing, const float *numbers,
                          int64_t stride, int64_t count) {
    UNROLLED(s, SUMS) sums[s] = all(0);
    EACH(i, count)
        UNROLLED(s, SUMS) sums[s] = multiply_add(vectors[i * spacing], all(numbers[i * stride + s]), sums[s]);
}

/* attention._dots, of a panel of rows with a block of columns. */
static void dots(Floats out[BLOCK], int64_t features, Snapped rows, int64_t row, Snapped columns,
                 int64_t column, float scale) {
    const Floats *panel = (const Floats *)(rows.wholes + row / BLOCK * BLOCK * features + row % BLOCK);
    Floats sums[SUMS], unit = load(rows.units + row, WIDTH) * scale;
    for (int64_t j = 0; j < BLOCK; j += SUMS) {
        weighted_sums(sums, panel, PANELS, columns.wholes + column * features + j, BLOCK, features);
        UNROLLED(s, SUMS) out[j + s] = sums[s] * unit * columns.units[column + j + s];
    }
}

/* Add one block of attention._mix to a panel of results. This overwrites `weights`. */
static void mix(Floats *out, int64_t features, Floats weights[BLOCK], Snapped values, int64_t first) {
    Floats sums[SUMS], top = all(TINY);
    EACH(j, BLOCK) top = raise_peak(top, weights[j]);
    Floats unit = top * 0x1p-10f, inverse = 1 / unit;
    EACH(j, BLOCK) weights[j] = rounded(weights[j] * inverse);
    for (int64_t c = 0; c < features; c += SUMS) {
        weighted_sums(sums, weights, 1, values.wholes + first * features + c, features, BLOCK);
        UNROLLED(s, SUMS) out[c + s] += sums[s] * unit * values.units[first / BLOCK * features + c + s];
    }
}

/* The scores of a panel of queries with a block of keys. Padding is masked like the future. */
static void scores(Floats out[BLOCK], const Attention *call, int64_t head, Snapped queries, int64_t row,
                   Snapped keys, int64_t column) {
    dots(out, padded(call->features, 16), queries, row, keys, column, call->scale);
    if (call->bias.x) {
        Floats bias[BLOCK];
        const float *from = head_of(call, &call->bias, head) + row * call->bias.stride + column;
        load_panel(bias, BLOCK, from, call->bias.stride, call->queries - row, call->keys - column);
        EACH(j, BLOCK) out[j] += bias[j];
    }
    if (row + WIDTH > call->queries ||
        column + BLOCK > (call->causal ? least(row, call->keys) : call->keys)) {
        Ints rows = lanes_from(row);
        EACH(j, BLOCK) {
            Ints seen = (rows < (int32_t)call->queries) & (rows >= (int32_t)(call->causal ? column + j : 0));
            out[j] = choose(column + j < call->keys ? seen : (Ints){0}, out[j], all(-INFINITY));
        }
    }
}

static void dropout_factors(Floats out[BLOCK], const Attention *call, int64_t head, int64_t row,
                            int64_t column) {
    const Dropout dropout = call->dropout;
    Words noise = row_noise(&dropout, lanes_from(head * call->queries + row));
    EACH(p, PANELS) {
        Words columns = column_noise(&dropout, lanes_from(column + p * WIDTH));
        EACH(l, WIDTH) out[p * WIDTH + l] = kept(&dropout, noise + columns[l]);
    }
}

INLINE int64_t keys_seen(const Attention *call, int64_t row) {
    return call->causal ? least(call->keys, row + 1) : call->keys;
}

/* Write panels of `features` vectors, times `scale` and any `factors`, to the rows from `first` to `end`. */
static void write_rows(const Attention *call, const Heads *tensor, int64_t head, int64_t first, int64_t end,
                       Floats *panels, Floats scale, const float *factors) {
    int64_t features = padded(call->features, 16);
    for (int64_t row = first; row < end; row += WIDTH, panels += features) {
        EACH(c, features) panels[c] = panels[c] * scale * (factors ? factors[c] : 1);
        store_panel(panels, head_of(call, tensor, head) + row * tensor->stride, tensor->stride, end - row,
                    call->features);
    }
}

static void forward_job(const void *arguments, int64_t head, void *memory) {
    float *scratch = memory, unused[LONGEST_SNAP];
    const Attention own = conditioned(arguments, head, unused, unused, &scratch), *call = &own;
    int64_t features = padded(call->features, 16);
    Snapped queries = snap_rows(call, &call->query, head, call->queries, &scratch);
    Snapped keys = snap_rows(call, &call->key, head, call->keys, &scratch);
    Snapped values = snap_columns(call, &call->value, head, call->keys, &scratch);
    for (int64_t row = 0; row < call->queries; row += WIDTH) {
        Floats top = all(LOWEST), mass = all(0), output[LONGEST_SNAP], weights[BLOCK], factors[BLOCK];
        EACH(c, features) output[c] = all(0);
        for (int64_t column = 0; column < keys_seen(call, row); column += BLOCK) {
            scores(weights, call, head, queries, row, keys, column);
            Floats earlier = top;
            EACH(j, BLOCK) top = at_least(top, weights[j]);
            Ints counts = {0};
            EACH(j, BLOCK)
                weights[j] = exponential(weights[j] - top), counts += truncated(weights[j] * 0x1p24f);
            Floats fade = exponential(earlier - top);
            mass = mass * fade + to_floats(counts) * 0x1p-24f;
            if (call->dropout.threshold) {
                dropout_factors(factors, call, head, row, column);
                EACH(j, BLOCK) weights[j] *= factors[j];
            }
            EACH(c, features) output[c] *= fade;
            mix(output, features, weights, values, column);
        }
        mass = at_least(mass, all(1));
        write_rows(call, &call->output, head, row, least(call->queries, row + WIDTH), output, 1 / mass, NULL);
        store(call->top + head * call->queries + row, top, call->queries - row);
        store(call->mass + head * call->queries + row, mass, call->queries - row);
    }
}

/* Mix with a block's weights transposed: its keys in the lanes, and its queries summed. */
static void mix_transposed(Floats *out, int64_t features, Floats weights[PANELS][BLOCK], Snapped values,
                           int64_t first) {
    EACH(p, PANELS) {
        Floats turned[BLOCK];
        EACH(q, PANELS)
            load_panel(turned + q * WIDTH, WIDTH, (float *)&weights[q][p * WIDTH], WIDTH, WIDTH, WIDTH);
        mix(out + p * features, features, turned, values, first);
    }
}

static void backward_job(const void *arguments, int64_t head, void *memory) {
    float *scratch = memory, query_factors[LONGEST_SNAP], key_factors[LONGEST_SNAP];
    const Attention own = conditioned(arguments, head, query_factors, key_factors, &scratch), *call = &own;
    const Heads slope = gathered(call, &call->slope, head, call->queries, &scratch);
    const Heads terms = gathered(call, &call->output, head, call->queries, &scratch);
    int64_t features = padded(call->features, 16);
    float *drifts = take(&scratch, padded(call->queries, BLOCK));
    EACH(i, call->queries * features) terms.x[i] *= slope.x[i];
    EACH(i, call->queries) {
        const float *row = terms.x + i * features;
        drifts[i] = call->features > 1 ? row_total(row, features) : *row;
    }
    int64_t query_floats = padded(call->queries, BLOCK) * features,
            key_floats = padded(call->keys, BLOCK) * features;
    memset(scratch, 0, (query_floats + 2 * key_floats) * sizeof(float));
    Floats *query_slopes = (Floats *)take(&scratch, query_floats);
    Floats *key_slopes = (Floats *)take(&scratch, key_floats),
           *value_slopes = (Floats *)take(&scratch, key_floats);
    Snapped queries = snap_rows(call, &call->query, head, call->queries, &scratch);
    Snapped slopes = snap_rows(call, &slope, head, call->queries, &scratch);
    Snapped keys = snap_rows(call, &call->key, head, call->keys, &scratch);
    Snapped values = snap_rows(call, &call->value, head, call->keys, &scratch);
    Snapped query_columns = snap_columns(call, &call->query, head, call->queries, &scratch);
    Snapped slope_columns = snap_columns(call, &slope, head, call->queries, &scratch);
    Snapped key_columns = snap_columns(call, &call->key, head, call->keys, &scratch);
    Floats weights[PANELS][BLOCK], score_slopes[PANELS][BLOCK], factors[BLOCK];
    EACH(j, BLOCK) factors[j] = all(1);
    for (int64_t first = 0; first < call->queries; first += BLOCK) {
        for (int64_t column = 0; column < keys_seen(call, first); column += BLOCK) {
            EACH(p, PANELS) {
                int64_t row = first + p * WIDTH, at = head * call->queries + row, rows = call->queries - row;
                Floats top = load(call->top + at, rows), drift = load(drifts + row, rows);
                Floats inverse = 1 / at_least(load(call->mass + at, rows), all(1));
                scores(weights[p], call, head, queries, row, keys, column);
                dots(score_slopes[p], features, slopes, row, values, column, 1);
                if (call->dropout.threshold) dropout_factors(factors, call, head, row, column);
                EACH(j, BLOCK) {
                    Floats weight = exponential(weights[p][j] - top) * inverse;
                    score_slopes[p][j] = weight * (score_slopes[p][j] * factors[j] - drift);
                    weights[p][j] = weight * factors[j];
                }
            }
            mix_transposed(value_slopes + column / WIDTH * features, features, weights, slope_columns, first);
            mix_transposed(key_slopes + column / WIDTH * features, features, score_slopes, query_columns,
                           first);
            EACH(p, PANELS)
                mix(query_slopes + (first / WIDTH + p) * features, features, score_slopes[p], key_columns,
                    column);
        }
    }
    write_rows(call, &call->query_slope, head, 0, call->queries, query_slopes, all(call->scale),
               query_factors);
    write_rows(call, &call->key_slope, head, 0, call->keys, key_slopes, all(call->scale), key_factors);
    write_rows(call, &call->value_slope, head, 0, call->keys, value_slopes, all(1), NULL);
}

static bool attend(const void *arguments, int threads) {
    const Attention *call = arguments;
    int64_t positions = padded(call->queries, BLOCK) + padded(call->keys, BLOCK);
    size_t matrices = call->backward ? 8 : 4,
           floats = matrices * positions * (padded(call->features, 16) + 5);
    return share_out(call->backward ? backward_job : forward_job, call, call->batch * call->heads,
                     floats * sizeof(float), threads);
}
