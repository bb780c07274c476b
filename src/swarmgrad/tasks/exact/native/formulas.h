/* Runs a program of formulas.py on one row at a time, so that its steps' results stay in the nearest cache.
 */
#pragma once

#include "pointwise.h"

enum { LOAD, LOAD_SHORT, STORE, STORE_SHORT, NUMBER, ADD, SUBTRACT, MULTIPLY, DIVIDE };
enum { AT_LEAST = DIVIDE + 1, AT_MOST, APPLY_CURVE, ROW_TOTAL, SWAP };

/* `left` and `right` are earlier steps. A load has a tensor and its size instead, and repeats a small one. */
typedef struct {
    int64_t operation;
    union {
        int64_t left;
        double number;
        float *floats;
        uint16_t *shorts;
    };
    int64_t right, wide;
} Step;

typedef struct {
    int64_t count, columns, length;
    Step steps[];
} Program;

/* To the nearest bfloat16, as torch does it. */
INLINE uint16_t shortened(uint32_t x) {
    return (x & INT32_MAX) > 0x7F800000 ? 0x7FC0 : (x + 0x7FFF + (x >> 16 & 1)) >> 16;
}

/* Each step has `room` vectors for its results. One that is not wide fills only its first. */
INLINE void take_step(const Program *call, int64_t number, int64_t row, Floats *results, int64_t room) {
    const Step step = call->steps[number];
    int64_t length = least(call->columns, call->count - row * call->columns);
    int64_t at = step.wide ? row * call->columns : row, count = step.wide ? length : 1;
    Floats *restrict y = results + number * room;
#define RESULT(which) (results + step.which * room)
#define OF_TWO(operation, expression)                                                                        \
    case operation: {                                                                                        \
        const Floats *left = RESULT(left), *right = RESULT(right);                                           \
        int64_t left_mask = -call->steps[step.left].wide, right_mask = -call->steps[step.right].wide;        \
        _Pragma("GCC unroll 4") EACH(v, pieces(count, WIDTH)) {                                              \
            Floats a = left[v & left_mask], b = right[v & right_mask];                                       \
            y[v] = expression;                                                                               \
        }                                                                                                    \
        break;                                                                                               \
    }
    switch (step.operation) {
        OF_TWO(ADD, a + b)
        OF_TWO(SUBTRACT, a - b)
        OF_TWO(MULTIPLY, a * b)
        OF_TWO(DIVIDE, a / b)
        OF_TWO(AT_LEAST, at_least(a, b))
        OF_TWO(AT_MOST, at_most(a, b))
    case LOAD: {
        const float *x = step.floats + at % step.right;
        EACH_VECTOR(i, n, count, __builtin_prefetch(x + i + AHEAD, 0, 2); y[i / WIDTH] = load(x + i, n));
        if (!step.wide) *y = all(*x);
        break;
    }
    case LOAD_SHORT:
        EACH(i, count) ((uint32_t *)y)[i] = (uint32_t)step.shorts[at + i] << 16;
        break;
    case STORE:
        EACH_VECTOR(i, n, count, __builtin_prefetch(step.floats + at + i + AHEAD, 0, 2);
                    store(step.floats + at + i, RESULT(right)[i / WIDTH], n));
        break;
    case STORE_SHORT:
        EACH(i, count) step.shorts[at + i] = shortened(((const uint32_t *)RESULT(right))[i]);
        break;
    case NUMBER:
        *y = all(step.number);
        break;
    case APPLY_CURVE:
        apply_curve(step.right, padded(count, WIDTH), (float *)RESULT(left), NULL, (float *)y);
        break;
    case ROW_TOTAL:
        *y = all(row_total((float *)RESULT(left), length));
        break;
    case SWAP:
        for (int64_t first = 0; first < count; first += 2 * step.right) {
            float *to = (float *)y + first, *from = (float *)RESULT(left) + first;
            EACH_VECTOR(i, n, step.right, store(to + i, load(from + step.right + i, n), n);
                        store(to + step.right + i, load(from + i, n), n));
        }
    }
#undef OF_TWO
#undef RESULT
}

static void evaluate_job(const void *arguments, int64_t item, void *scratch) {
    const Program *call = arguments;
    int64_t rows = pieces(SHARE, call->columns), room = pieces(call->columns, WIDTH);
    for (int64_t row = item * rows; row < least(pieces(call->count, call->columns), (item + 1) * rows); row++)
        EACH(number, call->length) take_step(call, number, row, scratch, room);
}

static bool evaluate(const void *arguments, int threads) {
    const Program *call = arguments;
    return share_out(evaluate_job, call, pieces(call->count, pieces(SHARE, call->columns) * call->columns),
                     call->length * padded(call->columns, WIDTH) * sizeof(float), threads);
}
