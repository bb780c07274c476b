/* The lengths of a step's slices and of their pieces, before the projection. */
#pragma once

#include "mixing.h"

/* So many pieces are measured side by side, since their blocks are neighbours in memory. */
enum { PIECES_AT_ONCE = 32 };

INLINE void add_squares(const Layout *layout, Slice slice, int64_t block, float *sums) {
    float values[BLOCK] ALIGNED;
    unpack_block(layout, slice, block, values);
    EACH_LANE(lane) {
        Floats rows[ROWS];
        EACH_ROW(row) rows[row] = load(values + row * LANES + lane);
        add_products(rows, rows, sums + lane);
    }
}

typedef struct {
    const Layout *layout;
    const Slice *columns;
    double *lengths;
} Measuring;

static void measure_slices(void *pointer, int64_t column, int64_t stop) {
    const Measuring job = *(Measuring *)pointer;
    for (; column < stop; column++) {
        double square = 0;
        for (int64_t first = 0; first < job.layout->blocks; first += BLOCKS_PER_SUM) {
            float sums[LANES] ALIGNED = {0};
            for (int64_t block = first; block < first + BLOCKS_PER_SUM && block < job.layout->blocks; block++)
                add_squares(job.layout, job.columns[column], block, sums);
            square += sum_lanes(sums);
        }
        job.lengths[column] = sqrt(square);
    }
}

static void slice_lengths(const Layout *layout, const Slice *columns, double *lengths) {
    Measuring job = {layout, columns, lengths};
    spread(measure_slices, &job, layout->columns, STRETCH_BLOCKS / layout->blocks + 1);
}

/* Of `count` neighbouring pieces in one slice, from the one at `place` on. */
INLINE void measure_neighbours(const Layout *layout, Slice slice, int64_t place, int64_t count,
                               double *lengths) {
    int64_t turns = layout->blocks / layout->widest;
    double squares[PIECES_AT_ONCE] = {0};
    for (int64_t first = 0; first < turns; first += BLOCKS_PER_SUM) {
        float sums[PIECES_AT_ONCE][LANES] ALIGNED = {0};
        for (int64_t turn = first; turn < first + BLOCKS_PER_SUM && turn < turns; turn++) {
            for (int64_t i = 0, block = turn * layout->widest + place; i < count; i++, block++) {
                fetch_ahead(packed_block(slice, block + layout->widest), 0, 128);
                add_squares(layout, slice, block, sums[i]);
            }
        }
        for (int64_t i = 0; i < count; i++) squares[i] += sum_lanes(sums[i]);
    }
    for (int64_t i = 0; i < count; i++) lengths[i] = sqrt(squares[i]);
}

static void measure_pieces(void *pointer, int64_t piece, int64_t stop) {
    const Measuring job = *(Measuring *)pointer;
    for (int64_t count; piece < stop; piece += count) {
        Slice slice = job.columns[column_of(job.layout, piece)];
        count = (slice.first + slice.count < stop ? slice.first + slice.count : stop) - piece;
        count = count < PIECES_AT_ONCE ? count : PIECES_AT_ONCE;
        measure_neighbours(job.layout, slice, piece - slice.first, count, job.lengths + piece);
    }
}

static void piece_lengths(const Layout *layout, const Slice *columns, double *lengths) {
    Measuring job = {layout, columns, lengths};
    spread(measure_pieces, &job, layout->pieces, pieces_in_stretch(layout, PIECES_AT_ONCE));
}
