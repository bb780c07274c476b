/* products.int8_product. Both operands are packed into panels, where a lane's word holds GROUP adjacent
 * values of one row. A tile then multiplies single words of the left one by whole vectors of the right one.
 */
#pragma once

#include "lanes.h"

#define ROTATED 64
#define TILE_ROWS (WIDTH == 16 ? 8 : 4)
#define TILE_PANELS 2
#define TILE_COLUMNS (TILE_PANELS * WIDTH)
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
    double factor, start_factor; /* Of the product and of `start`, which are then added. */
} Product;

/* A panel is its rows' units, then for each term the sums to start from, then for each term `words` words. */
enum { UNITS, STARTS, WORDS = 3 };

typedef struct {
    Product call;
    int64_t inner, copies, words, panel_length, block_columns;
    float *scales[2];
    Ints *packed[2];
    bool gram; /* The operands are the same, and so are their scales. */
} Plan;

#define PEAK_STRIP 512

static void column_peaks(const Operand *operand, int64_t first, int64_t count, Floats *tops) {
    const float *x = operand->x + first * operand->column_stride;
    EACH(v, PEAK_STRIP / WIDTH) tops[v] = all(TINY);
    if (operand->column_stride == 1) {
        int64_t last = operand->rows - 1, stride = operand->row_stride;
        for (int64_t row = 0; row <= last; row += 4) {
            EACH_VECTOR(
                i, n, count, Floats top = tops[i / WIDTH]; UNROLLED(r, 4) {
                    const float *from = x + least(row + r, last) * stride + i;
                    __builtin_prefetch(from + 8 * stride, 0, 2);
                    top = raise_peak(top, load(from, n));
                } tops[i / WIDTH] = top);
        }
        return;
    }
    EACH(column, count) {
        Floats top = all(TINY);
        EACH_VECTOR(i, n, operand->rows, const float *from = x + column * operand->column_stride + i;
                    __builtin_prefetch(from + AHEAD, 0, 2); top = raise_peak(top, load(from, n)));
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

INLINE void butterflies(Floats *x, int count) {
    UNROLLED(stage, __builtin_ctz(count))
        UNROLLED(i, count) {
            if (i >> stage & 1) continue;
            Floats a = x[i], b = x[i + (1 << stage)];
            x[i] = a + b, x[i + (1 << stage)] = a - b;
        }
}

/* Fill WIDTH vectors of a panel from a square of the operand, scaled and rotated among themselves. */
INLINE void load_square(Floats *panel, const Operand *operand, int64_t row, int64_t column, int64_t columns,
                        const float *scales, bool whole) {
    const float *x = operand->x + row * operand->row_stride + column * operand->column_stride;
    int64_t height = whole ? WIDTH : operand->rows - row, width = whole ? WIDTH : columns - column;
    Floats square[WIDTH];
    if (operand->column_stride == 1) {
        UNROLLED(i, WIDTH) {
            __builtin_prefetch(x + (i + WIDTH) * operand->row_stride, 0, 2);
            square[i] = load(x + i * operand->row_stride, i < height ? width : 0);
        }
        transpose(square);
    } else {
        UNROLLED(i, WIDTH) {
            __builtin_prefetch(x + (i + 32) * operand->column_stride, 0, 2);
            square[i] = load(x + i * operand->column_stride, i < width ? height : 0);
        }
    }
    UNROLLED(i, WIDTH) square[i] *= scales[column + i];
    butterflies(square, WIDTH);
    UNROLLED(i, WIDTH) panel[column + i] = square[i];
}

/* Complete the rotation of ROTATED columns in place, and raise the rows' peaks. */
INLINE Floats rotate(Floats *panel, Floats top) {
    Floats x[ROTATED / WIDTH];
    EACH(group, WIDTH) {
        UNROLLED(i, ROTATED / WIDTH) x[i] = panel[group + WIDTH * i];
        butterflies(x, ROTATED / WIDTH);
        UNROLLED(i, ROTATED / WIDTH) panel[group + WIDTH * i] = x[i], top = raise_peak(top, x[i]);
    }
    return top;
}

INLINE Words placed(Floats raised, int place) {
    return ((Words)raised & ((1u << 32 / GROUP) - 1)) << place * (32 / GROUP);
}

INLINE void round_panel(const Floats *panel, Floats top, const Plan *plan, bool left, int terms, Ints *out) {
    int64_t words = plan->words;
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
    out[UNITS] = (Ints)(left ? unit * (float)plan->copies : unit), out[STARTS] = -sums[0],
    out[STARTS + 1] = -sums[1];
}

static void pack_job(const void *arguments, int64_t item, void *scratch) {
    const Plan *plan = arguments;
    int64_t left_bands = pieces(plan->call.left.rows, BAND), inner = plan->inner, columns = plan->call.inner;
    bool left = item < left_bands;
    const Operand *operand = left ? &plan->call.left : &plan->call.right;
    int64_t first = (left ? item : item - left_bands) * BAND, rows = least(BAND, operand->rows - first);
    int64_t panels = padded(rows, TILE_COLUMNS) / WIDTH;
    /* Panels that are filled side by side must not compete for one set of the cache. */
    int64_t together = operand->column_stride == 1 ? 1 : panels, spacing = inner + 1;
    Floats *band = scratch, tops[BAND / WIDTH];
    for (int64_t p = 0; p < panels; p += together) {
        EACH(q, together) tops[q] = all(TINY);
        for (int64_t c = 0; c < inner; c += ROTATED) {
            for (int64_t i = c; i < c + ROTATED; i += WIDTH)
                EACH(q, together) {
                    int64_t row = first + (p + q) * WIDTH;
                    if (row + WIDTH <= operand->rows && i + WIDTH <= columns)
                        load_square(band + q * spacing, operand, row, i, columns, plan->scales[!left], true);
                    else if (row < operand->rows && i < columns)
                        load_square(band + q * spacing, operand, row, i, columns, plan->scales[!left], false);
                    else
                        memset(band + q * spacing + i, 0, WIDTH * sizeof(Floats));
                }
            EACH(q, together) tops[q] = rotate(band + q * spacing + c, tops[q]);
        }
        EACH(q, together) {
            for (int side = !left; side <= (!left || plan->gram); side++) {
                Ints *out = plan->packed[side] + (first / WIDTH + p + q) * plan->panel_length;
                if (plan->call.parts < 3 - side)
                    round_panel(band + q * spacing, tops[q], plan, !side, 1, out);
                else
                    round_panel(band + q * spacing, tops[q], plan, !side, 2, out);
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

/* It leaves its sums in `squares` too, if there are any. */
INLINE void multiply_tile(const Plan *plan, int64_t row, int64_t column, bool crossed, bool whole,
                          Floats squares[TILE_PANELS][WIDTH]) {
    const Product *call = &plan->call;
    const Ints *left_panel = plan->packed[0] + row / WIDTH * plan->panel_length;
    const Ints *right = plan->packed[1] + column / WIDTH * plan->panel_length;
    const int32_t *left = (const int32_t *)left_panel + row % WIDTH;
    const float *start = call->start, factor = call->factor, start_factor = call->start_factor;
    int64_t columns = call->right.rows, start_stride = call->start_stride;
    float *out = call->out + row * columns + column;
    UNROLLED(r, TILE_ROWS)
        UNROLLED(p, TILE_PANELS) {
            __builtin_prefetch(out + r * columns + p * WIDTH, 1);
            if (start) __builtin_prefetch(start + (row + r) * start_stride + column + p * WIDTH);
        }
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
            if (squares) squares[p][row % WIDTH + r] = y;
            y = y * ((const float *)left)[r] * (Floats)right[p * plan->panel_length + UNITS];
            if (start)
                y = y * factor +
                    load(start + (row + r) * start_stride + column + p * WIDTH, count) * start_factor;
            store(out + r * columns + p * WIDTH, y, count);
        }
}

/* The sums of a matrix with itself are symmetric. Its results are not quite, so they are scaled apart. */
static void mirror(const Plan *plan, int64_t row, int64_t column, Floats square[WIDTH]) {
    const float *left = (const float *)(plan->packed[0] + column / WIDTH * plan->panel_length + UNITS);
    Floats right = (Floats)plan->packed[1][row / WIDTH * plan->panel_length + UNITS];
    int64_t side = plan->call.left.rows;
    transpose(square);
    EACH(r, least(WIDTH, side - column))
        store(plan->call.out + (column + r) * side + row, square[r] * left[r] * right, WIDTH);
}

static void multiply_job(const void *arguments, int64_t item, void *unused) {
    const Plan *plan = arguments;
    int64_t rows = plan->call.left.rows, columns = plan->call.right.rows, bands = pieces(rows, BAND);
    int64_t first_row = item % bands * BAND, first_column = item / bands * plan->block_columns;
    int64_t last_column = least(columns, first_column + plan->block_columns);
    bool symmetric = plan->gram && plan->call.parts == 1 && !plan->call.start;
    Floats squares[TILE_PANELS][WIDTH];
    for (int64_t column = first_column; column < last_column; column += TILE_COLUMNS) {
        int64_t end = least(least(rows, first_row + BAND), symmetric ? column + TILE_COLUMNS : rows);
        for (int64_t row = first_row; row < end; row += TILE_ROWS) {
            /* Each case is compiled apart. */
            bool whole = row + TILE_ROWS <= rows && column + TILE_COLUMNS <= columns;
            if (plan->call.parts == 1 && whole)
                multiply_tile(plan, row, column, false, true, symmetric ? squares : NULL);
            else if (plan->call.parts == 1)
                multiply_tile(plan, row, column, false, false, squares);
            else if (whole)
                multiply_tile(plan, row, column, true, true, NULL);
            else
                multiply_tile(plan, row, column, true, false, NULL);
            if (symmetric && row < column && (row + TILE_ROWS) % WIDTH == 0)
                EACH(p, TILE_PANELS) mirror(plan, row / WIDTH * WIDTH, column + p * WIDTH, squares[p]);
        }
    }
}

static bool product(const void *arguments, int threads) {
    const Product *call = arguments;
    Plan plan = {*call, padded(call->inner, ROTATED)};
    plan.gram = !memcmp(&call->left, &call->right, sizeof(Operand));
    /* Rotating a few columns among zeros only repeats them, so one copy is multiplied and counts for all. */
    for (plan.copies = 1; plan.copies < ROTATED / GROUP && 2 * plan.copies * call->inner <= ROTATED;)
        plan.copies *= 2;
    plan.words = plan.inner / plan.copies / GROUP;
    plan.panel_length = WORDS + least(call->parts, 2) * plan.words;
    plan.block_columns = pieces(CACHED_BYTES, plan.panel_length * sizeof(Ints) * TILE_PANELS) * TILE_COLUMNS;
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
