/* Packing a gradient. */
#pragma once

#include "rounding.h"
#include "runs.h"

typedef struct {
    const Layout *layout;
    const float *vector;
    const Slice *slices;
    int64_t count;
} Encoding;

static void encode_turns(void *pointer, int64_t turn, int64_t stop) {
    const Encoding job = *(Encoding *)pointer;
    const Layout *layout = job.layout;
    float padded[BLOCK] ALIGNED;
    Packer packer = {0};
    for (; turn < stop; turn++) {
        for (int64_t i = 0; i < job.count; i++) {
            for (int64_t block = turn * layout->widest; block < (turn + 1) * layout->widest; block++) {
                int64_t start = run_start(layout, job.slices[i], block);
                const float *values = block_at(layout, job.vector, start, padded);
                add_to_packer(&packer, layout, values, job.slices[i], block);
                if (packer.count && packer.values[packer.count - 1] == padded) flush_packer(&packer);
            }
        }
    }
    flush_packer(&packer);
}

static void encode(const Layout *layout, const float *vector, const Slice *slices, int64_t count) {
    Encoding job = {layout, vector, slices, count};
    spread(encode_turns, &job, layout->blocks / layout->widest, STRETCH_BLOCKS / layout->pieces + 1);
}
