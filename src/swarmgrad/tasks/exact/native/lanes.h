/* Vectors, and functions.py and noise.py on them. */
#pragma once

#include "kernels.h"

typedef float Floats __attribute__((vector_size(4 * WIDTH)));
typedef float Unaligned __attribute__((vector_size(4 * WIDTH), aligned(4)));
typedef int32_t Ints __attribute__((vector_size(4 * WIDTH)));
typedef uint32_t Words __attribute__((vector_size(4 * WIDTH)));
typedef long long Longs __attribute__((vector_size(4 * WIDTH)));

#define INLINE static inline __attribute__((always_inline))
#define EACH(i, count) for (int64_t i = 0; i < (count); i++)
#define UNROLLED(i, count) _Pragma("GCC unroll 16") for (int i = 0; i < (count); i++)
/* Floats `i` to `i + n` of `count`, a vector at a time. The body is compiled apart for whole vectors. */
#define EACH_VECTOR(i, n, count, ...)                                                                        \
    do {                                                                                                     \
        int64_t i = 0, end = (count);                                                                        \
        for (const int64_t n = WIDTH; i + n <= end; i += n) {                                                \
            __VA_ARGS__;                                                                                     \
        }                                                                                                    \
        const int64_t n = end - i;                                                                           \
        if (n) {                                                                                             \
            __VA_ARGS__;                                                                                     \
        }                                                                                                    \
    } while (0)

#if WIDTH == 4
#define LANES {0, 1, 2, 3}
#define ZIP_LOW 0, 4, 1, 5
#define ZIP_HIGH 2, 6, 3, 7
#elif WIDTH == 8
#define LANES {0, 1, 2, 3, 4, 5, 6, 7}
#define ZIP_LOW 0, 8, 1, 9, 2, 10, 3, 11
#define ZIP_HIGH 4, 12, 5, 13, 6, 14, 7, 15
#else
#define LANES {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
#define ZIP_LOW 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23
#define ZIP_HIGH 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31
#endif
#ifdef __clang__
#define SHUFFLE __builtin_shufflevector
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Ints){__VA_ARGS__})
#endif

/* How many floats ahead a stream is fetched. */
#define AHEAD 1024
#define TINY 0x1p-60f
#define LOWEST -0x1.fffffep127f
/* Adding this rounds a float to a whole number, and leaves that number in the low bits. */
#define ROUNDER 0x1.8p23f

INLINE Floats all(float x) { return x - (Floats){0}; }
INLINE Ints lanes_from(int64_t first) { return (Ints)LANES + (int32_t)first; }
INLINE Floats choose(Ints mask, Floats yes, Floats no) {
    return (Floats)((mask & (Ints)yes) | (~mask & (Ints)no));
}
INLINE Floats magnitude(Floats x) { return (Floats)((Ints)x & INT32_MAX); }
INLINE Floats rounded(Floats x) { return x + ROUNDER - ROUNDER; }
INLINE Floats to_floats(Ints x) { return __builtin_convertvector(x, Floats); }
INLINE Ints truncated(Floats x) { return __builtin_convertvector(x, Ints); }

/* These two return `x` if it is NaN. */
#ifdef X86
INLINE Floats at_least(Floats x, Floats bound) { return X86(max_ps)(bound, x); }
INLINE Floats at_most(Floats x, Floats bound) { return X86(min_ps)(bound, x); }
#else
INLINE Floats at_least(Floats x, Floats bound) { return choose(bound > x, bound, x); }
INLINE Floats at_most(Floats x, Floats bound) { return choose(bound < x, bound, x); }
#endif

/* The greater of `top` and |x|. Comparing bit patterns lets a NaN win. */
INLINE Floats raise_peak(Floats top, Floats x) {
#ifdef X86
    return (Floats)X86(max_epi32)((Longs)top, (Longs)magnitude(x));
#else
    return choose((Ints)top > (Ints)magnitude(x), top, magnitude(x));
#endif
}

/* In every lane. None of `top` is negative. */
INLINE Floats peak_of_lanes(Floats top) {
    UNROLLED(round, __builtin_ctz(WIDTH))
        top = raise_peak(SHUFFLE(top, top, ZIP_LOW), SHUFFLE(top, top, ZIP_HIGH));
    return top;
}

INLINE int32_t sum_of_lanes(Ints x) {
    UNROLLED(round, __builtin_ctz(WIDTH)) x = SHUFFLE(x, x, ZIP_LOW) + SHUFFLE(x, x, ZIP_HIGH);
    return x[0];
}

INLINE Floats root(Floats x) {
#ifdef X86
    return X86(sqrt_ps)(x);
#else
    EACH(l, WIDTH) x[l] = sqrtf(x[l]);
    return x;
#endif
}

#if WIDTH == 16
INLINE __mmask16 first_lanes(int64_t count) { return count > 0 ? (1 << count) - 1 : 0; }
INLINE Floats load_part(const float *from, int64_t count) {
    return _mm512_maskz_loadu_ps(first_lanes(count), from);
}
INLINE void store_part(float *to, Floats x, int64_t count) {
    _mm512_mask_storeu_ps(to, first_lanes(count), x);
}
#else
static __attribute__((noinline)) Floats load_part(const float *from, int64_t count) {
    Floats x = {0};
    if (count > 0) memcpy(&x, from, count * sizeof(float));
    return x;
}

static __attribute__((noinline)) void store_part(float *to, Floats x, int64_t count) {
    if (count > 0) memcpy(to, &x, count * sizeof(float));
}
#endif

/* The first `count` lanes. The others are zero. */
INLINE Floats load(const float *from, int64_t count) {
    return count >= WIDTH ? *(const Unaligned *)from : load_part(from, count);
}

INLINE void store(float *to, Floats x, int64_t count) {
    if (count >= WIDTH)
        *(Unaligned *)to = x;
    else
        store_part(to, x, count);
}

/* a * b + sum, fused or not: it is only for whole numbers, whose sums are exact. */
INLINE Floats multiply_add(Floats a, Floats b, Floats sum) {
#ifdef X86
    return X86(fmadd_ps)(a, b, sum);
#else
    return a * b + sum;
#endif
}

INLINE void transpose(Floats square[WIDTH]) {
    UNROLLED(round, __builtin_ctz(WIDTH)) {
        Floats zipped[WIDTH];
        UNROLLED(i, WIDTH / 2) {
            zipped[2 * i] = SHUFFLE(square[i], square[i + WIDTH / 2], ZIP_LOW);
            zipped[2 * i + 1] = SHUFFLE(square[i], square[i + WIDTH / 2], ZIP_HIGH);
        }
        UNROLLED(i, WIDTH) square[i] = zipped[i];
    }
}

/* A panel holds one row of a matrix in each lane, so that work along a row needs no shuffles. This fills
 * `length` vectors, a multiple of WIDTH, from rows that lie `stride` apart, and pads with zeros. */
static void load_panel(Floats *panel, int64_t length, const float *from, int64_t stride, int64_t rows,
                       int64_t columns) {
    for (int64_t c = 0; c < length; c += WIDTH) {
        if (rows >= WIDTH && c + WIDTH <= columns) {
            Floats square[WIDTH];
            UNROLLED(r, WIDTH) square[r] = load(from + r * stride + c, WIDTH);
            transpose(square);
            UNROLLED(r, WIDTH) panel[c + r] = square[r];
        } else {
            memset(panel + c, 0, WIDTH * sizeof(Floats));
            EACH(r, least(rows, WIDTH)) {
                EACH(i, least(columns - c, WIDTH)) panel[c + i][r] = from[r * stride + c + i];
            }
        }
    }
}

static void store_panel(const Floats *panel, float *to, int64_t stride, int64_t rows, int64_t columns) {
    for (int64_t c = 0; c < columns; c += WIDTH) {
        Floats square[WIDTH];
        UNROLLED(r, WIDTH) square[r] = panel[c + r];
        transpose(square);
        EACH(r, least(rows, WIDTH)) store(to + r * stride + c, square[r], columns - c);
    }
}

INLINE Ints capped_bits(Floats top) { return (Ints)choose(top < 1 / TINY, top, all(1 / TINY)); }
INLINE Floats evener(Floats left, Floats right) {
    return (Floats)(((capped_bits(right) - capped_bits(left)) >> 1) + (127 << 23));
}

/* Constants are rounded from doubles, as torch rounds Python's. */
#define F(constant) ((float)(constant))

INLINE Floats exponential(Floats x) {
    Floats power = at_most(at_least(x * F(1.4426950408889634), all(-127)), all(128));
    Floats whole = power + (ROUNDER + 127), f = power - (whole - (ROUNDER + 127));
    Floats y = ((f * F(0.00132765) + F(0.00967554)) * f + F(0.05550713)) * f + F(0.2402212);
    return ((y * f + F(0.69314694)) * f + 1) * (Floats)((Words)whole << 23);
}

typedef struct {
    int64_t low, high, threshold;
    double gain;
} Dropout;

INLINE Words mixed(Words x) {
    x = (x ^ x >> 16) * 0x85EBCA6Bu;
    x = (x ^ x >> 13) * 0xC2B2AE35u;
    return x ^ x >> 16;
}

INLINE Words row_noise(const Dropout *dropout, Ints rows) {
    return mixed((Words)rows + (uint32_t)dropout->low);
}
INLINE Words column_noise(const Dropout *dropout, Ints columns) {
    return mixed((Words)columns + ((uint32_t)dropout->high + 0x80000000u));
}
INLINE Floats kept(const Dropout *dropout, Words noise) {
    return choose((Ints)(mixed(noise) >> 8) >= (int32_t)dropout->threshold, all(dropout->gain), all(0));
}
