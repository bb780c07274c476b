/* Between a vector and its blocks. */
#pragma once

#include "lanes.h"

/* Padding starts at the vector's end. */
INLINE int64_t run_start(const Layout *layout, Slice slice, int64_t block) {
    int64_t run = run_of(layout, &slice, block);
    return run < 0 ? layout->floats : run * layout->width;
}

/* How many floats of the run at `start` lie before `end`. */
INLINE int64_t run_length(const Layout *layout, int64_t start, int64_t end) {
    return end <= start ? 0 : end - start < layout->width ? end - start : layout->width;
}

/* The block that holds the run at `start`: the vector itself, or `padded` if the run is short. */
INLINE const float *block_at(const Layout *layout, const float *vector, int64_t start, float *padded) {
    int64_t length = run_length(layout, start, layout->floats);
    if (length == BLOCK) return vector + start;
    clear(padded);
    if (length) memcpy(padded, vector + start, (size_t)length * sizeof(float));
    return padded;
}
