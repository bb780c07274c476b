/* swarmgrad.numeric._kernels: picks a build for this processor, and calls it without the GIL.
 * _kernels.pyi has the signatures. */
#include "arguments.h"

#include <fenv.h>

static const Kernels *builds[4], *chosen;
static int build_count;

/* Another library may have told this thread to flush subnormal numbers, so a kernel runs in the standard
 * floating-point mode. */
#define RUN(statement)                                                                                       \
    do {                                                                                                     \
        const Kernels *kernels = chosen;                                                                     \
        PyThreadState *thread = PyEval_SaveThread();                                                         \
        fenv_t mode;                                                                                         \
        fegetenv(&mode);                                                                                     \
        fesetenv(FE_DFL_ENV);                                                                                \
        statement;                                                                                           \
        fesetenv(&mode);                                                                                     \
        PyEval_RestoreThread(thread);                                                                        \
    } while (0)

static PyObject *measure(PyObject *self, PyObject *args) {
    Layout layout;
    int bits;
    if (!PyArg_ParseTuple(args, "O&O&", to_layout, &layout, to_bits, &bits)) return NULL;
    return Py_BuildValue("LLL", (long long)layout.width, (long long)layout.blocks,
                         (long long)packed_bytes(layout.blocks, bits));
}

static PyObject *encode(PyObject *self, PyObject *args) {
    Layout layout;
    int bits;
    PyObject *owner;
    unsigned long long key;
    if (!PyArg_ParseTuple(args, "O&O&OK", to_layout, &layout, to_bits, &bits, &owner, &key)) return NULL;
    Loan *loans = NULL;
    float *vector;
    Slice *columns = scratch(&loans, layout.columns, sizeof(Slice));
    bool ready = columns && borrow_floats(&loans, owner, layout.floats, 0, &vector);
    PyObject *result = ready ? PyList_New(layout.columns) : NULL;
    for (int64_t i = 0; result && i < layout.columns; i++) {
        PyObject *packed = new_slice(&layout, i, bits, key, &columns[i]);
        if (!packed || PyList_SetItem(result, i, packed) < 0) Py_CLEAR(result);
    }
    if (result) RUN(kernels->encode(&layout, vector, columns));
    give_back(loans);
    return result;
}

static bool read_weight(PyObject *number, int64_t *weight) {
    *weight = PyLong_AsLongLong(number);
    return (*weight >= 1 && *weight <= INT32_MAX) || refuse("a weight is a whole number from 1 to 2**31 - 1");
}

static PyObject *clip(PyObject *self, PyObject *args) {
    Layout layout;
    long long column;
    int bits, result_bits, alike;
    PyObject *owners, *numbers;
    double radius;
    unsigned long long key;
    if (!PyArg_ParseTuple(args, "O&LO&O!O!O&O&Kp", to_layout, &layout, &column, to_bits, &bits, &PyTuple_Type,
                          &owners, &PyTuple_Type, &numbers, to_radius, &radius, to_bits, &result_bits,
                          &key, &alike)) {
        return NULL;
    }
    int64_t count = PyTuple_Size(owners);
    if (count < 1 || count > MAX_COUNT || PyTuple_Size(numbers) != count) {
        refuse("clipping takes 1 to 65536 inputs, with one weight for each");
        return NULL;
    }
    Loan *loans = NULL;
    Slice target, *inputs = scratch(&loans, count, sizeof(Slice));
    int64_t *weights = inputs ? scratch(&loans, count, sizeof(int64_t)) : NULL;
    bool ready = weights;
    for (int64_t i = 0; ready && i < count; i++) {
        ready = read_weight(PyTuple_GetItem(numbers, i), &weights[i]) &&
                borrow_slice(&loans, PyTuple_GetItem(owners, i), &layout, column, bits, &inputs[i]);
    }
    PyObject *packed = ready ? new_slice(&layout, column, result_bits, key, &target) : NULL, *result = NULL;
    if (packed) {
        Clipped report;
        RUN(Clip *rule = alike ? kernels->clip_alike : kernels->clip;
            ready = rule(&layout, inputs, weights, count, radius, target, &report));
        result = ready ? Py_BuildValue("Odd", packed, report.spread, report.norm) : PyErr_NoMemory();
        Py_DECREF(packed);
    }
    give_back(loans);
    return result;
}

static PyObject *gap(PyObject *self, PyObject *args) {
    Layout layout;
    long long column;
    int bits;
    PyObject *packed, *owner, *result = NULL;
    if (!PyArg_ParseTuple(args, "O&LO&OO", to_layout, &layout, &column, to_bits, &bits, &packed, &owner))
        return NULL;
    Loan *loans = NULL;
    Slice input;
    float *values;
    if (borrow_slice(&loans, packed, &layout, column, bits, &input) &&
        borrow_floats(&loans, owner, layout.blocks * layout.width, 0, &values)) {
        Gap squares;
        RUN(squares = kernels->gap(&layout, values, input));
        result = Py_BuildValue("dd", sqrt(squares.outside), sqrt(squares.length));
    }
    give_back(loans);
    return result;
}

static PyObject *decode(PyObject *self, PyObject *args) {
    Layout layout;
    long long column;
    int bits;
    PyObject *packed, *owner, *result = NULL;
    if (!PyArg_ParseTuple(args, "O&LO&OO", to_layout, &layout, &column, to_bits, &bits, &packed, &owner))
        return NULL;
    Loan *loans = NULL;
    Slice slice;
    float *values;
    if (borrow_slice(&loans, packed, &layout, column, bits, &slice) &&
        borrow_floats(&loans, owner, layout.blocks * layout.width, PyBUF_WRITABLE, &values)) {
        RUN(kernels->decode(&layout, slice, values));
        result = Py_NewRef(Py_None);
    }
    give_back(loans);
    return result;
}

static PyObject *project(PyObject *self, PyObject *args) {
    Layout layout;
    int bits;
    double longest;
    PyObject *owners, *result = NULL;
    if (!PyArg_ParseTuple(args, "O&O&O!O&", to_layout, &layout, to_bits, &bits, &PyTuple_Type, &owners,
                          to_radius, &longest)) {
        return NULL;
    }
    Loan *loans = NULL;
    Slice *columns = borrow_columns(&loans, owners, &layout, bits);
    double *factors = columns ? scratch(&loans, layout.columns, sizeof(double)) : NULL;
    if (factors) {
        bool done;
        RUN(done = kernels->project(&layout, columns, longest, factors));
        Py_ssize_t size = layout.columns * (Py_ssize_t)sizeof(double);
        result = done ? PyBytes_FromStringAndSize((char *)factors, size) : PyErr_NoMemory();
    }
    give_back(loans);
    return result;
}

static PyObject *aggregate(PyObject *self, PyObject *args) {
    PyObject *fields, *owner, *result = NULL;
    if (!PyArg_ParseTuple(args, "OO", &fields, &owner)) return NULL;
    Loan *loans = NULL;
    Aggregate whole;
    float *vector;
    if (borrow_aggregate(&loans, fields, &whole) &&
        borrow_floats(&loans, owner, whole.layout.floats, PyBUF_WRITABLE, &vector)) {
        RUN(kernels->aggregate(&whole, vector));
        result = Py_NewRef(Py_None);
    }
    give_back(loans);
    return result;
}

/* A piece's arrays are still in the processor's cache for the next update, and for the caller's hash. A
 * smaller piece would take the GIL more often. */
enum { PIECE_FLOATS = 1024 * BLOCK };

static PyObject *update(PyObject *self, PyObject *args) {
    PyObject *listed, *on_piece;
    if (!PyArg_ParseTuple(args, "O!O", &PyTuple_Type, &listed, &on_piece)) return NULL;
    Loan *loans = NULL;
    int64_t count = PyTuple_Size(listed), floats = 0, piece = PIECE_FLOATS;
    Update *updates = scratch(&loans, count, sizeof(Update));
    bool going = updates;
    for (int64_t i = 0; going && i < count; i++) {
        const Layout *layout = &updates[i].aggregate.layout;
        going = borrow_update(&loans, PyTuple_GetItem(listed, i), &updates[i]) &&
                (!i || layout->floats == floats || refuse("updates must be of one vector"));
        if (going) floats = layout->floats;
        if (going && layout->width < BLOCK) piece = floats; /* Short runs would straddle the pieces. */
    }
    /* Kept between calls, so that it does not split the free space that a step's large buffers reuse. */
    static _Thread_local float kept[PIECE_FLOATS];
    float *fresh = going && piece > PIECE_FLOATS ? scratch(&loans, piece, sizeof(float)) : kept;
    going = going && fresh;
    for (int64_t start = 0; going && start < floats; start += piece) {
        int64_t stop = start + piece < floats ? start + piece : floats;
        RUN(for (int64_t i = 0; i < count; i++) kernels->update(&updates[i], start, stop, fresh));
        PyObject *bytes = PyMemoryView_FromMemory((char *)fresh, (stop - start) * sizeof(float), PyBUF_READ);
        PyObject *reply = bytes ? PyObject_CallFunctionObjArgs(on_piece, bytes, NULL) : NULL;
        Py_XDECREF(bytes);
        going = reply;
        Py_XDECREF(reply);
    }
    give_back(loans);
    return going ? Py_NewRef(Py_None) : NULL;
}

static PyObject *list_builds(PyObject *self, PyObject *unused) {
    PyObject *names = PyList_New(build_count);
    for (int i = 0; names && i < build_count; i++) {
        PyObject *name = PyUnicode_FromString(builds[i]->name);
        if (!name || PyList_SetItem(names, i, name) < 0) Py_CLEAR(names);
    }
    return names;
}

static PyObject *use_build(PyObject *self, PyObject *args) {
    const char *name;
    if (!PyArg_ParseTuple(args, "s", &name)) return NULL;
    for (int i = 0; i < build_count; i++) {
        if (!strcmp(name, builds[i]->name)) {
            chosen = builds[i];
            Py_RETURN_NONE;
        }
    }
    return PyErr_Format(PyExc_ValueError, "this processor has no build named %s", name);
}

static PyMethodDef methods[] = {
    {"measure", measure, METH_VARARGS, NULL},     {"encode", encode, METH_VARARGS, NULL},
    {"clip", clip, METH_VARARGS, NULL},           {"gap", gap, METH_VARARGS, NULL},
    {"decode", decode, METH_VARARGS, NULL},       {"project", project, METH_VARARGS, NULL},
    {"aggregate", aggregate, METH_VARARGS, NULL}, {"update", update, METH_VARARGS, NULL},
    {"builds", list_builds, METH_NOARGS, NULL},   {"use_build", use_build, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__kernels(void) {
    fill_noise_tables();
    build_count = 0;
    builds[build_count++] = &scalar_kernels;
    builds[build_count++] = &vector128_kernels;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        builds[build_count++] = &avx2_kernels;
    if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) {
        builds[build_count++] = &avx512_kernels;
    }
#endif
    chosen = builds[build_count - 1];
    return PyModule_Create(&module);
}
