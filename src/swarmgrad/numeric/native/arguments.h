/* Python buffers as kernel arguments. Every length is checked here, so no call can reach outside one. */
#pragma once

#include <Python.h>

#include "kernels.h"

/* No product of these overflows 64 bits. */
#define MAX_FLOATS ((int64_t)1 << 40)
#define MAX_COUNT ((int64_t)1 << 16)

static bool refuse(const char *message) {
    PyErr_SetString(PyExc_ValueError, message);
    return false;
}

/* A converter for "O&", from a `Shape`. */
static int to_layout(PyObject *shape, void *target) {
    long long floats, columns, pieces, width;
    if (!PyArg_Parse(shape, "(LLLL)", &floats, &columns, &pieces, &width)) return false;
    if (floats < 1 || floats > MAX_FLOATS || columns < 1 || columns > MAX_COUNT) {
        return refuse("a codec takes 1 to 2**40 floats and 1 to 65536 columns");
    }
    if (pieces < 1 || pieces >= MAX_COUNT || width < 1 || width > BLOCK) return refuse("an impossible shape");
    int64_t widest = (pieces + columns - 1) / columns, turns = (floats - 1) / (pieces * width) + 1;
    uint64_t reciprocal = ((uint64_t)1 << 62) / (uint64_t)widest + 1;
    *(Layout *)target = (Layout){floats, columns, pieces, width, widest, turns * widest, reciprocal};
    return true;
}

static int to_bits(PyObject *number, void *target) {
    if (!PyArg_Parse(number, "i", target)) return false;
    return (*(int *)target >= FITTED_BITS && *(int *)target <= MAX_BITS) ||
           refuse("each stage takes 2 to 8 bits");
}

static int to_hash_key(PyObject *key, void *target) {
    if (!PyBytes_Check(key) || PyBytes_Size(key) != DIGEST) return refuse("a hash's key has 32 bytes");
    memcpy(target, PyBytes_AsString(key), DIGEST);
    return true;
}

/* The buffers that one call has borrowed. They cannot move or shrink while the GIL is released. */
typedef struct Loan {
    Py_buffer view;
    struct Loan *earlier;
} Loan;

static Py_buffer *borrow(Loan **loans, PyObject *owner, int flags) {
    Loan *loan = PyMem_Malloc(sizeof(Loan));
    if (!loan) return (Py_buffer *)PyErr_NoMemory();
    if (PyObject_GetBuffer(owner, &loan->view, flags) < 0) {
        PyMem_Free(loan);
        return NULL;
    }
    loan->earlier = *loans;
    *loans = loan;
    return &loan->view;
}

static void give_back(Loan *loans) {
    while (loans) {
        Loan *earlier = loans->earlier;
        PyBuffer_Release(&loans->view);
        PyMem_Free(loans);
        loans = earlier;
    }
}

static bool borrow_floats(Loan **loans, PyObject *owner, int64_t count, int flags, float **floats) {
    Py_buffer *view = borrow(loans, owner, flags | PyBUF_C_CONTIGUOUS | PyBUF_FORMAT);
    if (!view) return false;
    *floats = view->buf;
    if (view->ndim == 1 && !strcmp(view->format, "f") && view->len == count * (int64_t)sizeof(float))
        return true;
    PyErr_Format(PyExc_ValueError, "expected a flat vector of %lld float32 values", (long long)count);
    return false;
}

static bool check_column(const Layout *layout, int64_t column) {
    return (column >= 0 && column < layout->columns) || refuse("there is no such column");
}

static bool borrow_slice(Loan **loans, PyObject *owner, const Layout *layout, int64_t column, int bits,
                         Slice *slice) {
    Py_buffer *view = check_column(layout, column) ? borrow(loans, owner, PyBUF_SIMPLE) : NULL;
    if (!view) return false;
    *slice = slice_of(layout, view->buf, column, bits);
    long long size = packed_bytes(layout->blocks, bits);
    if (view->len != size)
        PyErr_Format(PyExc_ValueError, "expected %lld packed bytes, not %zd", size, view->len);
    return view->len == size;
}

/* Memory that lasts as long as the loans. */
static void *scratch(Loan **loans, int64_t count, size_t size) {
    PyObject *owner = PyByteArray_FromStringAndSize(NULL, count * (Py_ssize_t)size);
    Py_buffer *view = owner ? borrow(loans, owner, PyBUF_WRITABLE) : NULL;
    Py_XDECREF(owner);
    return view ? view->buf : NULL;
}

/* One slice for each column, in order. */
static Slice *borrow_columns(Loan **loans, PyObject *owners, const Layout *layout, int bits) {
    if (PyTuple_Size(owners) != layout->columns) {
        refuse("expected one slice for each column");
        return NULL;
    }
    Slice *slices = scratch(loans, layout->columns, sizeof(Slice));
    for (int64_t i = 0; slices && i < layout->columns; i++) {
        if (!borrow_slice(loans, PyTuple_GetItem(owners, i), layout, i, bits, &slices[i])) return NULL;
    }
    return slices;
}

/* From a `codec.Aggregate`. */
static bool borrow_aggregate(Loan **loans, PyObject *fields, Aggregate *whole) {
    int bits;
    PyObject *slices, *factors;
    if (!PyArg_ParseTuple(fields, "O&O&O!S", to_layout, &whole->layout, to_bits, &bits, &PyTuple_Type,
                          &slices, &factors)) {
        return false;
    }
    if (PyBytes_Size(factors) != whole->layout.columns * (int64_t)sizeof(double))
        return refuse("expected one factor for each column");
    whole->factors = (const double *)PyBytes_AsString(factors);
    return (whole->columns = borrow_columns(loans, slices, &whole->layout, bits));
}

static bool borrow_spans(Loan **loans, PyObject *listed, Update *update) {
    Span *spans = scratch(loans, PyTuple_Size(listed), sizeof(Span));
    long long stop = -1, skips;
    for (int64_t i = 0; spans && i < PyTuple_Size(listed); i++) {
        Span *span = spans + i;
        if (!PyArg_Parse(PyTuple_GetItem(listed, i), "(LddL)", &stop, &span->rate, &span->weight_decay, &skips))
            return false;
        if (skips < RESTING || skips >= update->step) return refuse("a span has skipped too many steps");
        span->skips = skips;
        if (i && stop <= span[-1].stop) return refuse("spans must be in order");
        span->stop = stop;
    }
    update->spans = spans;
    return spans && (stop == update->trainable || refuse("spans must cover the trainable floats"));
}

static bool borrow_moments(Loan **loans, PyObject *owner, Update *update) {
    Py_buffer *view = borrow(loans, owner, PyBUF_WRITABLE | PyBUF_C_CONTIGUOUS | PyBUF_FORMAT);
    if (!view) return false;
    bool halved = update->rule == RULE_SGD && !strcmp(view->format, "H") &&
                  view->len == 2 * update->trainable;
    update->halves = halved ? view->buf : NULL;
    update->moments = NULL;
    return halved || borrow_floats(loans, owner, update->trainable, PyBUF_WRITABLE, &update->moments);
}

/* From a `model.Update`. */
static bool borrow_update(Loan **loans, PyObject *fields, Update *update) {
    long long stripe, step, trainable;
    PyObject *whole, *gains, *edges, *spans, *before, *moments, *after;
    if (!PyArg_ParseTuple(fields, "O(ipdddSLS)O!LLOOOp", &whole, &update->rule, &update->nesterov,
                          &update->momentum, &update->beta2, &update->epsilon, &gains, &stripe, &edges,
                          &PyTuple_Type, &spans, &step, &trainable, &before, &moments, &after,
                          &update->moves_moments) ||
        !borrow_aggregate(loans, whole, &update->aggregate)) {
        return false;
    }
    int64_t floats = update->aggregate.layout.floats;
    if (step < 1 || trainable < 0 || trainable > floats)
        return refuse("steps count from 1, and the trainable floats must be part of the vector");
    int64_t row = update->aggregate.layout.columns * (int64_t)sizeof(double);
    if (stripe < 1 || PyBytes_Size(gains) != ((floats - 1) / stripe + 1) * row)
        return refuse("expected one gain for each column in each stripe");
    update->stripe = stripe;
    update->gains = (const double *)PyBytes_AsString(gains);
    update->edges = (const int64_t *)PyBytes_AsString(edges);
    update->edge_count = PyBytes_Size(edges) / (int64_t)sizeof(int64_t);
    update->step = step;
    update->trainable = trainable;
    update->after = NULL;
    return borrow_spans(loans, spans, update) && borrow_floats(loans, before, floats, 0, &update->before) &&
           borrow_moments(loans, moments, update) &&
           (after == Py_None || borrow_floats(loans, after, floats, PyBUF_WRITABLE, &update->after));
}

/* A bytes object that holds `key`, for a kernel to fill before anyone else sees it. */
static PyObject *new_slice(const Layout *layout, int64_t column, int bits, uint64_t key, Slice *slice) {
    PyObject *packed = PyBytes_FromStringAndSize(NULL, packed_bytes(layout->blocks, bits));
    if (!packed) return NULL;
    *slice = slice_of(layout, (uint8_t *)PyBytes_AsString(packed), column, bits);
    for (int i = 0; i < KEY_BYTES; i++) slice->bytes[i] = (uint8_t)(key >> 8 * i);
    return packed;
}
