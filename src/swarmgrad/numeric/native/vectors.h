/* Plain passes over whole vectors. See vectors.py. */
#pragma once

#include "lanes.h"

typedef struct {
    const float *values;
    atomic_bool found;
} Search;

static void find_not_finite(void *pointer, int64_t first, int64_t stop) {
    Search *job = pointer;
    const float *values = job->values;
    Words largest = {0};
    for (; first + WIDTH <= stop; first += WIDTH) {
        fetch_ahead(values + first, 4096, 64);
        largest = most(largest, (Words)load(values + first) & INT32_MAX);
    }
    bool found = false;
    for (int i = 0; i < WIDTH; i++) found |= largest[i] >= NOT_FINITE;
    for (; first < stop; first++) found |= !isfinite(values[first]);
    if (found) job->found = true;
}

static bool all_finite(const float *values, int64_t count) {
    Search job = {values, false};
    spread(find_not_finite, &job, count, STRETCH_FLOATS);
    return !job.found;
}

static void add_stretch(void *pointer, int64_t first, int64_t stop) {
    const Addition job = *(Addition *)pointer;
    for (int64_t end; first < stop; first = end) {
        end = first + BLOCK < stop ? first + BLOCK : stop;
        fetch_ahead(job.part + first, 2048, BLOCK * sizeof(float));
        fetch_ahead(job.total + first, 2048, BLOCK * sizeof(float));
        for (int64_t i = first; i < end; i++) job.total[i] = (job.begins ? 0 : job.total[i]) + job.part[i];
        for (int64_t i = first; job.divisor != 1 && i < end; i++) job.total[i] /= job.divisor;
    }
}

static void add(Addition job, int64_t count) { spread(add_stretch, &job, count, STRETCH_FLOATS); }
