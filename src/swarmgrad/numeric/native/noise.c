/* A block's rounding noise is a window into a fixed table, at an offset that the slice's key draws. That
 * costs one draw for the block, not one for each value. A table holds every amount of noise equally often
 * and wraps around, so each value's noise is exactly uniform. */
#include "kernels.h"

int16_t noise_tables[MAX_BITS][NOISE_PERIOD + BLOCK];

void fill_noise_tables(void) {
    int shuffled[NOISE_PERIOD] = {0};
    for (int i = 1; i < NOISE_PERIOD; i++) {
        int place = (int)(draw(0, (uint64_t)i) % (uint64_t)(i + 1));
        shuffled[i] = shuffled[place];
        shuffled[place] = i;
    }
    for (int bits = 1; bits <= MAX_BITS; bits++) {
        /* Noise spans one step. It is centred on `reach`, so that subtracting it also centres the levels. */
        int lowest = reach(bits) - ticks_per_step(bits) / 2;
        for (int i = 0; i < NOISE_PERIOD + BLOCK; i++) {
            noise_tables[bits - 1][i] = (int16_t)(lowest + shuffled[i % NOISE_PERIOD] % ticks_per_step(bits));
        }
    }
}
