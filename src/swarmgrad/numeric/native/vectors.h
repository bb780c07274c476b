/* Plain passes over whole vectors. See vectors.py. */
#pragma once

#include "lanes.h"

typedef struct {
    const float *values;
    uint32_t limit; /* The bits of a positive float. */
    atomic_bool found;
} Search;

static void find_beyond(void *pointer, int64_t first, int64_t stop) {
    Search *job = pointer;
    const float *values = job->values;
    Words largest = {0};
    for (; first + WIDTH <= stop; first += WIDTH) {
        fetch_ahead(values + first, 4096, 64);
        largest = most(largest, (Words)load(values + first) & INT32_MAX);
    }
    bool found = false;
    for (int i = 0; i < WIDTH; i++) found |= largest[i] > job->limit;
    for (; first < stop; first++) found |= (float_bits(values[first]) & INT32_MAX) > job->limit;
    if (found) job->found = true;
}

static bool all_within(const float *values, int64_t count, float limit) {
    Search job = {values, float_bits(limit), false};
    spread(find_beyond, &job, count, STRETCH_FLOATS);
    return !job.found;
}

static void add_stretch(const Addition job, int64_t first, int64_t stop) {
    for (int64_t end; first < stop; first = end) {
        end = first + BLOCK < stop ? first + BLOCK : stop;
        fetch_ahead(job.part + first, 2048, BLOCK * sizeof(float));
        fetch_ahead(job.total + first, 2048, BLOCK * sizeof(float));
        for (int64_t i = first; i < end; i++) job.total[i] = (job.begins ? -0.0f : job.total[i]) + job.part[i];
        for (int64_t i = first; job.divisor != 1 && i < end; i++) job.total[i] /= job.divisor;
    }
}

enum { CACHED_FLOATS = 1024 };

typedef struct {
    Addition addition;
    Search search;
} TestedAddition;

/* Each run of the part is tested while it is in the cache, so that it is read from memory only once. */
static void test_and_add(void *pointer, int64_t first, int64_t stop) {
    TestedAddition *job = pointer;
    for (int64_t end; first < stop; first = end) {
        end = first + CACHED_FLOATS < stop ? first + CACHED_FLOATS : stop;
        add_stretch(job->addition, first, end);
        find_beyond(&job->search, first, end);
    }
}

/* Returns whether the part holds a value that is not finite. */
static bool add(Addition addition, int64_t count) {
    TestedAddition job = {addition, {addition.part, NOT_FINITE - 1, false}};
    spread(test_and_add, &job, count, STRETCH_FLOATS);
    return job.search.found;
}
