/* products.int8_product. Both operands are packed into panels, where a lane's word holds GROUP adjacent
 * values of one row. A tile then multiplies single words of the left one by whole vectors of the right one.
 */
#pragma once

#include "lanes.h"

#define ROTATED 64
#define TILE_ROWS (WIDTH == 16 ? 8 : 4)
#define TILE_PANELS 2
/* Rows that are packed together: 256 adjacent bytes of each column, if the operand is transposed. */
#define BAND 64
/* How much of the right operand is to stay in the second-level cache. */
#define CACHED_BYTES (384 * 1024)

#ifdef ADD_QUADS
/* The instruction takes one unsigned operand. So the left one is raised by 128, and sums start lower. */
#define GROUP 4
#define RAISE 128
/* With the intrinsic, GCC copies every sum to another register and back. */
INLINE Ints add_dots(Ints sums, Ints left, Ints right) {
    __asm__(ADD_QUADS : "+v"(sums) : "v"(left), "v"(right));
    return sums;
}
#else
#define GROUP 2
#define RAISE 0
INLINE Ints add_dots(Ints sums, Ints left, Ints right) { return sums + (Ints)DOT_PAIRS(left, right); }
#endif

typedef struct {
    const float *x;
    int64_t rows, row_stride, column_stride;
} Operand;

typedef struct {
    Operand left, right;
    int64_t inner, parts;
    const float *signs, *start;
    int64_t start_stride;
    float *out;
} Product;

/* A panel is its rows' units, then for each term the sums to start from, then for each term `words` words. */
enum { UNITS, STARTS, WORDS = 3 };

typedef struct {
    Product call;
    int64_t inner, words, panel_length, block_columns;
    float *scales[2];
    Ints *packed[2];
    bool gram; /* The operands are the same, and so are their scales. */
} Plan;

#define PEAK_STRIP 512

static void column_peaks(const Operand *operand, int64_t first, int64_t count, Floats *tops) {
    const float *x = operand->x + first * operand->column_stride;
    EACH(v, PEAK_STRIP / WIDTH) tops[v] = all(TINY);
    if (operand->column_stride == 1) {
        EACH(row, operand->rows) {
            const float *from = x + row * operand->row_stride;
            EACH_VECTOR(i, n, count, __builtin_prefetch(from + i + 4 * operand->row_stride);
                        tops[i / WIDTH] = raise_peak(tops[i / WIDTH], load(from + i, n)));
        }
        return;
    }
    EACH(column, count) {
        Floats top = all(TINY);
        EACH_VECTOR(i, n, operand->rows,
                    top = raise_peak(top, load(x + column * operand->column_stride + i, n)));
        tops[column / WIDTH][column % WIDTH] = peak_of_lanes(top)[0];
    }
}

static void balance_job(const void *arguments, int64_t item, void *unused) {
    const Plan *plan = arguments;
    int64_t first = item * PEAK_STRIP, count = least(PEAK_STRIP, plan->call.inner - first);
    Floats left[PEAK_STRIP / WIDTH], right[PEAK_STRIP / WIDTH];
    column_peaks(&plan->call.left, first, count, left);
    if (plan->gram)
        memcpy(right, left, sizeof(left));
    else
        column_peaks(&plan->call.right, first, count, right);
    for (int64_t i = 0; i < padded(count, ROTATED); i += WIDTH) {
        Floats scale = evener(left[i / WIDTH], right[i / WIDTH]) * load(plan->call.signs + first + i, WIDTH);
        store(plan->scales[0] + first + i, scale * 0.125f, WIDTH);
        store(plan->scales[1] + first + i, 1 / scale * 0.125f, WIDTH);
    }
}

INLINE void butterflies(Floats x[8]) {
    UNROLLED(stage, 3)
        UNROLLED(i, 8) {
            if (i >> stage & 1) continue;
            Floats a = x[i], b = x[i + (1 << stage)];
            x[i] = a + b, x[i + (1 << stage)] = a - b;
        }
}

/* Scale and rotate ROTATED columns in place, and raise the rows' peaks. */
INLINE Floats rotate(Floats *panel, const float *scales, Floats top) {
    Floats x[8];
    EACH(group, 8) {
        UNROLLED(i, 8) x[i] = panel[8 * group + i] * scales[8 * group + i];
        butterflies(x);
        UNROLLED(i, 8) panel[8 * group + i] = x[i];
    }
    EACH(group, 8) {
        UNROLLED(i, 8) x[i] = panel[group + 8 * i];
        butterflies(x);
        UNROLLED(i, 8) panel[group + 8 * i] = x[i], top = raise_peak(top, x[i]);
    }
    return top;
}

INLINE Words placed(Floats raised, int place) {
    return ((Words)raised & ((1u << 32 / GROUP) - 1)) << place * (32 / GROUP);
}

INLINE void round_panel(const Floats *panel, Floats top, int64_t words, bool left, int terms, Ints *out) {
    Floats unit = top * F(1. / 127) + (top - top), scale = 1 / unit;
    const float rounder = ROUNDER + (left ? RAISE : 0);
    const Ints raises = (int32_t)(RAISE * 0x01010101u) + (Ints){0};
    Ints sums[2] = {0};
    EACH(w, words) {
        Words packed[2] = {0};
        UNROLLED(i, GROUP) {
            Floats x = panel[GROUP * w + i] * scale, high = x + rounder;
            packed[0] |= placed(high, i);
            if (terms == 2) packed[1] |= placed((x - (high - rounder)) * 254 + rounder, i);
        }
        UNROLLED(term, terms) {
            out[WORDS + term * words + w] = (Ints)packed[term];
            if (RAISE) sums[term] = add_dots(sums[term], raises, (Ints)packed[term]);
        }
    }
    out[UNITS] = (Ints)unit, out[STARTS] = -sums[0], out[STARTS + 1] = -sums[1];
}

static void pack_job(const void *arguments, int64_t item, void *scratch) {
    const Plan *plan = arguments;
    int64_t left_bands = pieces(plan->call.left.rows, BAND), inner = plan->inner, columns = plan->call.inner;
    bool left = item < left_bands;
    const Operand *operand = left ? &plan->call.left : &plan->call.right;
    int64_t first = (left ? item : item - left_bands) * BAND, rows = least(BAND, operand->rows - first);
    int64_t panels = padded(rows, TILE_PANELS * WIDTH) / WIDTH;
    /* Panels that are filled side by side must not compete for one set of the cache. */
    int64_t together = operand->column_stride == 1 ? 1 : panels, spacing = inner + 1;
    Floats *band = scratch, tops[BAND / WIDTH];
    for (int64_t p = 0; p < panels; p += together) {
        const float *x = operand->x + (first + p * WIDTH) * operand->row_stride;
        EACH(q, together) tops[q] = all(TINY);
        for (int64_t c = 0; c < inner; c += ROTATED) {
            if (operand->column_stride == 1) {
                load_panel(band + c, ROTATED, x + c, operand->row_stride, rows - p * WIDTH, columns - c);
            } else {
                for (int64_t i = c; i < c + ROTATED; i++)
                    EACH(q, together) {
                        const float *from = x + i * operand->column_stride + q * WIDTH;
                        __builtin_prefetch(from + 16 * operand->column_stride);
                        band[q * spacing + i] = load(from, i < columns ? rows - q * WIDTH : 0);
                    }
            }
            EACH(q, together) tops[q] = rotate(band + q * spacing + c, plan->scales[!left] + c, tops[q]);
        }
        EACH(q, together) {
            for (int side = !left; side <= (!left || plan->gram); side++) {
                Ints *out = plan->packed[side] + (first / WIDTH + p + q) * plan->panel_length;
                if (plan->call.parts < 3 - side)
                    round_panel(band + q * spacing, tops[q], plan->words, !side, 1, out);
                else
                    round_panel(band + q * spacing, tops[q], plan->words, !side, 2, out);
            }
        }
    }
}

typedef Ints Tile[TILE_ROWS][TILE_PANELS];

INLINE void accumulate(Tile sums, const Plan *plan, const int32_t *left, int left_term, const Ints *right,
                       int right_term) {
    int64_t words = plan->words, length = plan->panel_length;
    UNROLLED(r, TILE_ROWS)
        UNROLLED(p, TILE_PANELS) sums[r][p] += right[p * length + STARTS + right_term];
    left += (WORDS + left_term * words) * WIDTH, right += WORDS + right_term * words;
    EACH(w, words)
        UNROLLED(r, TILE_ROWS) {
            Ints word = left[w * WIDTH + r] + (Ints){0};
            UNROLLED(p, TILE_PANELS) sums[r][p] = add_dots(sums[r][p], word, right[p * length + w]);
        }
}

INLINE void multiply_tile(const Plan *plan, int64_t row, int64_t column, bool crossed, bool whole) {
    const Product *call = &plan->call;
    const Ints *left_panel = plan->packed[0] + row / WIDTH * plan->panel_length;
    const Ints *right = plan->packed[1] + column / WIDTH * plan->panel_length;
    const int32_t *left = (const int32_t *)left_panel + row % WIDTH;
    const float *start = call->start;
    int64_t columns = call->right.rows, start_stride = call->start_stride;
    float *out = call->out + row * columns + column;
    UNROLLED(r, TILE_ROWS)
        UNROLLED(p, TILE_PANELS) __builtin_prefetch(out + r * columns + p * WIDTH, 1);
    Floats cross[TILE_ROWS][TILE_PANELS];
    if (crossed) {
        Tile sums = {0};
        accumulate(sums, plan, left, 0, right, 1);
        if (call->parts == 3) accumulate(sums, plan, left, 1, right, 0);
        UNROLLED(r, TILE_ROWS)
            UNROLLED(p, TILE_PANELS) cross[r][p] = to_floats(sums[r][p]) * F(1. / 254);
    }
    Tile sums = {0};
    accumulate(sums, plan, left, 0, right, 0);
    UNROLLED(r, TILE_ROWS)
        UNROLLED(p, TILE_PANELS) {
            int64_t count = whole ? WIDTH : row + r < call->left.rows ? columns - column - p * WIDTH : 0;
            Floats y = crossed ? to_floats(sums[r][p]) + cross[r][p] : to_floats(sums[r][p]);
            y = y * ((const float *)left)[r] * (Floats)right[p * plan->panel_length + UNITS];
            if (start) y += load(start + (row + r) * start_stride + column + p * WIDTH, count);
            store(out + r * columns + p * WIDTH, y, count);
        }
}

static void multiply_job(const void *arguments, int64_t item, void *unused) {
    const Plan *plan = arguments;
    int64_t rows = plan->call.left.rows, columns = plan->call.right.rows, bands = pieces(rows, BAND);
    int64_t first_row = item % bands * BAND, first_column = item / bands * plan->block_columns;
    int64_t last_column = least(columns, first_column + plan->block_columns);
    for (int64_t row = first_row; row < least(rows, first_row + BAND); row += TILE_ROWS) {
        for (int64_t column = first_column; column < last_column; column += TILE_PANELS * WIDTH) {
            /* Each case is compiled apart. */
            bool whole = row + TILE_ROWS <= rows && column + TILE_PANELS * WIDTH <= columns;
            if (plan->call.parts == 1 && whole)
                multiply_tile(plan, row, column, false, true);
            else if (plan->call.parts == 1)
                multiply_tile(plan, row, column, false, false);
            else if (whole)
                multiply_tile(plan, row, column, true, true);
            else
                multiply_tile(plan, row, column, true, false);
        }
    }
}

static bool product(const void *arguments, int threads) {
    const Product *call = arguments;
    Plan plan = {*call, padded(call->inner, ROTATED)};
    plan.gram = !memcmp(&call->left, &call->right, sizeof(Operand));
    plan.words = plan.inner / GROUP;
    plan.panel_length = WORDS + least(call->parts, 2) * plan.words;
    plan.block_columns =
        pieces(CACHED_BYTES, plan.panel_length * sizeof(Ints) * TILE_PANELS) * TILE_PANELS * WIDTH;
    int64_t left_bands = pieces(call->left.rows, BAND), bands = left_bands + pieces(call->right.rows, BAND);
    int64_t band_length = BAND / WIDTH * plan.panel_length,
            blocks = pieces(call->right.rows, plan.block_columns);
    float *memory = allocate(2 * plan.inner * sizeof(float) + bands * band_length * sizeof(Ints));
    if (!memory) return false;
    plan.scales[0] = memory, plan.scales[1] = memory + plan.inner;
    plan.packed[0] = (Ints *)(memory + 2 * plan.inner);
    plan.packed[1] = plan.packed[0] + left_bands * band_length;
    bool done = share_out(balance_job, &plan, pieces(call->inner, PEAK_STRIP), 0, threads) &&
                share_out(pack_job, &plan, plan.gram ? left_bands : bands,
                          (plan.inner + 1) * BAND * sizeof(float), threads) &&
                share_out(multiply_job, &plan, left_bands * blocks, 0, threads);
    free(memory);
    return done;
}
