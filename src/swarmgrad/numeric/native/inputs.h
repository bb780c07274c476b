/* Packing a gradient, and checking a packed one against a recomputation. */
#pragma once

#include "rotation.h"
#include "rounding.h"

static void encode(const Layout *layout, const float *vector, const Slice *columns) {
    float values[BLOCK] ALIGNED;
    for (int64_t block = 0; block < layout->blocks; block++) {
        for (int64_t column = 0; column < layout->columns; column++) {
            int64_t start = run_start(layout, column, block);
            if (start < layout->floats) fetch_ahead(vector + start, 2048, sizeof values);
            float peak = rotate_in(layout, vector, start, values);
            pack_block(layout, values, peak, columns[column], block);
        }
    }
}

/* The squared distance of a block's values from the intervals that round to its signed levels. */
static double outside_intervals(const Layout *layout, const float *values, Slice input, int64_t block) {
    float heights[BLOCK] ALIGNED, middles[BLOCK] ALIGNED = {0}, outside[BLOCK] ALIGNED;
    float tick = tick_size(input, block), edge = (float)reach(input.bits);
    float half_step = (float)ticks_per_step(input.bits) / 2;
    Ticks ticks;
    unpack_block(layout, input, block, &ticks);
    add_ticks(&ticks, 1, middles);
    count_ticks(values, tick, input.bits, heights);
    for (int i = 0; i < BLOCK; i++) {
        float beyond = fabsf(heights[i] - (middles[i] + edge)) - half_step;
        outside[i] = beyond > 0 ? beyond : 0;
    }
    return squared_length(outside) * tick * tick;
}

/* How far `peak` lies from the peaks that lead to this code. */
static double outside_code(float peak, uint32_t code, int bits) {
    double wanted = step_for(peak, bits), highest = step_of(code), lowest = code ? step_of(code - 1) : 0;
    return (wanted > highest ? wanted - highest : wanted < lowest ? lowest - wanted : 0) / step_for(1, bits);
}

/* `column` holds the recomputed blocks of this input alone, one after another. */
static Gap gap(const Layout *layout, const float *column, Slice input) {
    Layout alone = {layout->blocks * layout->width, 1, layout->width, layout->blocks};
    float values[BLOCK] ALIGNED;
    Gap total = {0, 0};
    for (int64_t block = 0; block < layout->blocks; block++) {
        float peak = rotate_in(&alone, column, block * layout->width, values);
        total.outside += outside_intervals(layout, values, input, block);
        double shape = BLOCK; /* The squared length over the squared peak. */
        if (peak >= FLT_MIN) {
            EACH_VECTOR(at) store(values + at, load(values + at) * (1 / peak));
            shape = squared_length(values);
        }
        /* Wide intervals would hide anything, so a wrong step counts as stretching the block to fit it. */
        double stretch = outside_code(peak, read_code(packed_block(input, block)), input.bits);
        total.outside += shape * stretch * stretch;
        total.length += shape * peak * peak;
    }
    return total;
}
