/* Rounds the lines of a matrix to whole numbers, for Muon's products. See muon.py. */
#pragma once

#include "lanes.h"

enum { LINES = 64 };

/* For `lines` adjacent ones, each of `count` values that lie `stride` apart. */
INLINE void round_lines(const float *restrict x, float *restrict out, float *restrict units, int64_t lines,
                        int64_t count, int64_t stride) {
#define EACH_VALUE                                                                                           \
    for (int64_t i = 0; i < count; i++)                                                                      \
        for (int64_t line = 0, at = i * stride; line < lines; line++, at++)
    const float tiny = 0x1p-60f, rounder = 0x1.8p23f, longest = (float)fmax(4080 - sqrt(count) / 2, 1);
    uint32_t peaks[LINES];
    int64_t sums[LINES];
    float top[LINES], unit[LINES], scale[LINES];
    for (int64_t line = 0; line < lines; line++) peaks[line] = sums[line] = 0;
    EACH_VALUE {
        uint32_t size = float_bits(x[at]) & INT32_MAX;
        peaks[line] = size > peaks[line] ? size : peaks[line];
    }
    for (int64_t line = 0; line < lines; line++) {
        float peak = bits_float(peaks[line]);
        top[line] = peak < tiny ? tiny : peak;
        float square = peak / top[line] * (peak / top[line]);
        unit[line] = (square < tiny ? tiny : square) * 0x1p-30f;
    }
    EACH_VALUE {
        float y = out[at] = x[at] / top[line];
        sums[line] += (int32_t)(y * y / unit[line]);
    }
    for (int64_t line = 0; line < lines; line++) {
        float squares = (float)sums[line] * (unit[line] * (float)(1. / count)) * (float)count;
        scale[line] = longest / sqrtf(squares < 1 ? 1 : squares);
        units[line] = top[line] / scale[line];
    }
    EACH_VALUE out[at] = out[at] * scale[line] + rounder - rounder;
#undef EACH_VALUE
}

static void wholes(const float *x, int64_t rows, int64_t columns, bool by_rows, float *out, float *units) {
    for (int64_t row = 0; by_rows && row < rows; row++)
        round_lines(x + row * columns, out + row * columns, units + row, 1, columns, 1);
    for (int64_t at = 0; !by_rows && at < columns; at += LINES)
        round_lines(x + at, out + at, units + at, columns - at < LINES ? columns - at : LINES, rows, columns);
}
