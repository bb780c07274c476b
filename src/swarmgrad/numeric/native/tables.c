/* The tables that every build reads. They are computed without `exp` and `log`, which differ between
 * machines. */
#include "kernels.h"

float noise_table[NOISE_PERIOD + BLOCK];
Spacing spacings[MAX_BITS + 1][2 * SPAN_CODES];

/* A block's rounding noise is a window into this table, at an offset that the slice's key draws. That costs
 * one draw for the block, not one for each value. The table holds every amount of noise equally often and
 * wraps around, so each value's noise is exactly uniform. */
static void fill_noise(void) {
    int shuffled[NOISE_PERIOD] = {0};
    for (int i = 1; i < NOISE_PERIOD; i++) {
        int place = (int)(draw(0, (uint64_t)i) % (uint64_t)(i + 1));
        shuffled[i] = shuffled[place];
        shuffled[place] = i;
    }
    for (int i = 0; i < NOISE_PERIOD + BLOCK; i++)
        noise_table[i] = ((float)shuffled[i % NOISE_PERIOD] + 0.5f) / NOISE_PERIOD;
}

/* The mean of 2^x for x from 0 to `octaves`, by its series. */
static double mean_power(double octaves) {
    double sum = 0, term = 1;
    for (int n = 2; n < 200; n++) {
        sum += term;
        term *= octaves * 0.6931471805599453 / n;
    }
    return sum;
}

/* Of a number that is at least 1, one binary digit at a time. */
static double logarithm(double value) {
    double result = 0;
    for (; value >= 2; value /= 2) result++;
    for (double digit = 0.5; digit > 0x1p-40; digit /= 2) {
        value *= value;
        if (value >= 2) value /= 2, result += digit;
    }
    return result;
}

static Spacing spacing_of(int bits, uint32_t code, int lowest) {
    int highest = highest_level(bits);
    double step = span_of(code) / (double)(highest - lowest);
    /* A level less its noise lies up to one step under the true value, by any amount equally often. */
    double lift = step - logarithm(mean_power(step / OCTAVE)) * OCTAVE;
    return (Spacing){(float)step, (float)(1 / step), (float)(lift - highest * step)};
}

void fill_tables(void) {
    fill_noise();
    for (int bits = MIN_BITS; bits <= MAX_BITS; bits++) {
        for (uint32_t code = 0; code < 2 * SPAN_CODES; code++)
            spacings[bits][code] = spacing_of(bits, code / 2, lowest_level(code));
    }
}
