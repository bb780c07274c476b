/* Packing a gradient. */
#pragma once

#include "mixing.h"
#include "runs.h"

static void encode(const Layout *layout, const float *vector, const Slice *slices, int64_t count) {
    float padded[BLOCK] ALIGNED;
    Packer packer = {0};
    for (int64_t first = 0; first < layout->blocks; first += layout->widest) {
        for (int64_t i = 0; i < count; i++) {
            for (int64_t block = first; block < first + layout->widest; block++) {
                int64_t start = run_start(layout, slices[i], block);
                const float *values = block_at(layout, vector, start, padded);
                add_to_packer(&packer, layout, values, slices[i], block);
                if (packer.count && packer.values[packer.count - 1] == padded) flush_packer(&packer);
            }
        }
    }
    flush_packer(&packer);
}
