/* The tables that every build reads. They are computed without `exp` and `log`, which differ between
 * machines. */
#include "kernels.h"

float noise_table[NOISE_PERIOD + BLOCK];
int32_t noise_eighths[NOISE_PERIOD + BLOCK];
Spacing spacings[MAX_BITS + 1][2 * SPAN_CODES];
Factors level_factors[TABLE_BITS + 1][2 * SPAN_CODES];
float tops[TOP_CODES];

#define LN2 0.6931471805599453

/* In octaves. An eighth of a wider step would be too coarse, and bias a value by over 1%. */
enum { WIDEST_TABLE_STEP = 4 };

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
    for (int i = 0; i < NOISE_PERIOD + BLOCK; i++) {
        noise_table[i] = ((float)shuffled[i % NOISE_PERIOD] + 0.5f) / NOISE_PERIOD;
        noise_eighths[i] = shuffled[i % NOISE_PERIOD] * ENTRIES / NOISE_PERIOD;
    }
}

/* The mean of 2^x for x from 0 to `octaves`, by its series. */
static double mean_power(double octaves) {
    double sum = 0, term = 1;
    for (int n = 2; n < 200; n++) {
        sum += term;
        term *= octaves * LN2 / n;
    }
    return sum;
}

static double power_of_two(double octaves) {
    double whole = floor(octaves), rest = octaves - whole;
    return ldexp(1 + rest * LN2 * mean_power(rest), (int)whole);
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

static Factors factors_of(int bits, uint32_t code, int lowest) {
    int highest = highest_level(bits);
    double step = span_of(code) / (double)(highest - lowest) / OCTAVE, eighth = step / ENTRIES;
    /* Counted from its least, a level less its noise lies by each number of eighths equally often under the
     * true value, once that is rounded at random to an eighth. Such rounding of a logarithm adds a little. */
    double mean = 0, rounding = mean_power(eighth) * mean_power(eighth) / power_of_two(eighth);
    for (int i = 0; i < ENTRIES; i++) mean += power_of_two(i * eighth) / ENTRIES;
    Factors tables = {.least_top = TOP_CODES};
    if (step > WIDEST_TABLE_STEP) return tables;
    for (int i = 0; i < WIDEST; i++) {
        int level = i & highest;
        double size = power_of_two((level - highest) * step) / mean / rounding;
        tables.levels[i] = level < lowest ? 0 : (float)size;
        tables.eighths[i] = (float)power_of_two((ENTRIES - 1 - i % ENTRIES) * eighth);
    }
    for (tables.least_top = 0; tops[tables.least_top] * tables.levels[lowest] < bits_float(SMALLEST_READ);)
        tables.least_top++;
    return tables;
}

void fill_tables(void) {
    fill_noise();
    for (int code = 0; code < TOP_CODES; code++)
        tops[code] = (float)(bits_float(SMALLEST) * power_of_two((double)code * TOP_STRIDE / OCTAVE));
    for (int bits = MIN_BITS; bits <= MAX_BITS; bits++) {
        for (uint32_t code = 0; code < 2 * SPAN_CODES; code++) {
            spacings[bits][code] = spacing_of(bits, code / 2, lowest_level(code));
            if (bits <= TABLE_BITS) level_factors[bits][code] = factors_of(bits, code / 2, lowest_level(code));
        }
    }
}
