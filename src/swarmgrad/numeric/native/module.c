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
    PyObject *owner, *wanted;
    unsigned long long key;
    if (!PyArg_ParseTuple(args, "O&O&OKO!", to_layout, &layout, to_bits, &bits, &owner, &key, &PyTuple_Type,
                          &wanted)) {
        return NULL;
    }
    Loan *loans = NULL;
    float *vector;
    int64_t count = PyTuple_Size(wanted);
    Slice *slices = scratch(&loans, count, sizeof(Slice));
    bool ready = slices && borrow_floats(&loans, owner, layout.floats, 0, &vector);
    PyObject *result = ready ? PyList_New(count) : NULL;
    for (int64_t i = 0; result && i < count; i++) {
        long long column = PyLong_AsLongLong(PyTuple_GetItem(wanted, i));
        bool exists = (column >= 0 && column < layout.columns) || refuse("there is no such column");
        PyObject *packed = exists ? new_slice(&layout, column, bits, key, &slices[i]) : NULL;
        if (!packed || PyList_SetItem(result, i, packed) < 0) Py_CLEAR(result);
    }
    if (result) RUN(kernels->encode(&layout, vector, slices, count));
    give_back(loans);
    return result;
}

/* From a tuple of packed bytes, their bits and their share. */
static bool borrow_part(Loan **loans, PyObject *fields, const Layout *layout, int64_t column, Slice *part,
                        float *share) {
    PyObject *owner;
    int bits;
    double given;
    if (!PyArg_Parse(fields, "(OO&d)", &owner, to_bits, &bits, &given)) return false;
    if (!(given >= 0 && given <= 4)) return refuse("a share is from 0 to 4");
    *share = given < SMALLEST_SHARE ? 0 : (float)given;
    return borrow_slice(loans, owner, layout, column, bits, part);
}

static PyObject *mix(PyObject *self, PyObject *args) {
    Layout layout;
    long long column;
    int bits;
    PyObject *listed;
    unsigned long long key;
    Mix job = {0};
    if (!PyArg_ParseTuple(args, "O&LO!O&K", to_layout, &layout, &column, &PyTuple_Type, &listed, to_bits, &bits,
                          &key)) {
        return NULL;
    }
    job.count = PyTuple_Size(listed);
    if (job.count < 1 || job.count > MAX_COUNT) {
        refuse("clipping takes 1 to 65536 inputs");
        return NULL;
    }
    Loan *loans = NULL;
    Slice *parts = scratch(&loans, job.count, sizeof(Slice));
    float *shares = parts ? scratch(&loans, job.count, sizeof(float)) : NULL;
    double *products = shares ? scratch(&loans, 2 * job.count + 1, sizeof(double)) : NULL;
    bool ready = products;
    for (int64_t i = 0; ready && i < job.count; i++)
        ready = borrow_part(&loans, PyTuple_GetItem(listed, i), &layout, column, &parts[i], &shares[i]);
    job.parts = parts;
    job.shares = shares;
    PyObject *packed = ready ? new_slice(&layout, column, bits, key, &job.result) : NULL;
    PyObject *result = NULL;
    if (packed) {
        RUN(ready = kernels->mix(&layout, &job, products));
        Py_ssize_t size = (2 * job.count + 1) * (Py_ssize_t)sizeof(double);
        PyObject *found = ready ? PyBytes_FromStringAndSize((char *)products, size) : PyErr_NoMemory();
        result = found ? Py_BuildValue("ON", packed, found) : NULL;
    }
    Py_XDECREF(packed);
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

static PyObject *lengths(PyObject *self, PyObject *args) {
    Layout layout;
    int bits, by_piece;
    PyObject *owners, *result = NULL;
    if (!PyArg_ParseTuple(args, "O&O&O!p", to_layout, &layout, to_bits, &bits, &PyTuple_Type, &owners,
                          &by_piece)) {
        return NULL;
    }
    Loan *loans = NULL;
    int64_t count = by_piece ? layout.pieces : layout.columns;
    Slice *columns = borrow_columns(&loans, owners, &layout, bits);
    double *found = columns ? scratch(&loans, count, sizeof(double)) : NULL;
    if (found) {
        RUN((by_piece ? kernels->piece_lengths : kernels->slice_lengths)(&layout, columns, found));
        result = PyBytes_FromStringAndSize((char *)found, count * (Py_ssize_t)sizeof(double));
    }
    give_back(loans);
    return result;
}

static PyObject *aggregate(PyObject *self, PyObject *args) {
    PyObject *fields, *owner, *result = NULL;
    long long start, stop;
    if (!PyArg_ParseTuple(args, "OLLO", &fields, &start, &stop, &owner)) return NULL;
    Loan *loans = NULL;
    Aggregate whole;
    float *target;
    if (borrow_aggregate(&loans, fields, &whole) &&
        ((0 <= start && start <= stop && stop <= whole.layout.floats) || refuse("no stretch of the vector")) &&
        borrow_floats(&loans, owner, stop - start, PyBUF_WRITABLE, &target)) {
        RUN(kernels->aggregate(&whole, start, stop, target));
        result = Py_NewRef(Py_None);
    }
    give_back(loans);
    return result;
}

static PyObject *length(PyObject *self, PyObject *args) {
    PyObject *fields, *result = NULL;
    long long floats;
    if (!PyArg_ParseTuple(args, "OL", &fields, &floats)) return NULL;
    Loan *loans = NULL;
    Aggregate whole;
    double found;
    if (borrow_aggregate(&loans, fields, &whole) &&
        (floats <= whole.layout.floats || refuse("the vector has fewer floats"))) {
        RUN(found = kernels->length(&whole, floats));
        result = PyFloat_FromDouble(found);
    }
    give_back(loans);
    return result;
}

static PyObject *tuple_of(const Sums *sums) {
    unsigned long long read = sums->read, moments = sums->moments, written = sums->written;
    return Py_BuildValue("KKK", read, moments, written);
}

static PyObject *update(PyObject *self, PyObject *args) {
    PyObject *listed, *on_piece;
    int summed;
    if (!PyArg_ParseTuple(args, "O!Op", &PyTuple_Type, &listed, &on_piece, &summed)) return NULL;
    Sums sums = {0, 0, 0};
    Loan *loans = NULL;
    int64_t count = PyTuple_Size(listed), floats = 0;
    Update *updates = scratch(&loans, count, sizeof(Update));
    bool going = updates;
    for (int64_t i = 0; going && i < count; i++) {
        const Layout *layout = &updates[i].aggregate.layout;
        going = borrow_update(&loans, PyTuple_GetItem(listed, i), &updates[i]) &&
                (!i || layout->floats == floats || refuse("updates must be of one vector"));
        if (going) floats = layout->floats;
    }
    if (!going || on_piece == Py_None) {
        if (going) RUN(kernels->update(updates, count, 0, floats, NULL, summed ? &sums : NULL));
        give_back(loans);
        return going ? tuple_of(&sums) : NULL;
    }
    int64_t piece = piece_floats(updates, count);
    /* Kept between calls, so that it does not split the free space that a step's large buffers reuse. */
    static _Thread_local float kept[PIECE_FLOATS];
    float *fresh = piece > PIECE_FLOATS ? scratch(&loans, piece, sizeof(float)) : kept;
    going = fresh;
    for (int64_t start = 0; going && start < floats; start += piece) {
        int64_t stop = start + piece < floats ? start + piece : floats;
        RUN(kernels->update(updates, count, start, stop, fresh, summed ? &sums : NULL));
        PyObject *bytes = PyMemoryView_FromMemory((char *)fresh, (stop - start) * sizeof(float), PyBUF_READ);
        PyObject *reply = bytes ? PyObject_CallFunctionObjArgs(on_piece, bytes, NULL) : NULL;
        Py_XDECREF(bytes);
        going = reply;
        Py_XDECREF(reply);
    }
    give_back(loans);
    return going ? tuple_of(&sums) : NULL;
}

/* To get the GIL back from a busy thread takes far longer than to hash so many bytes. */
enum { BRIEF_BYTES = 1 << 16 };

static PyObject *leaves(PyObject *self, PyObject *args) {
    Layout layout;
    long long first;
    int bits;
    PyObject *listed, *owner;
    if (!PyArg_ParseTuple(args, "O&LO&O!", to_layout, &layout, &first, to_bits, &bits, &PyTuple_Type,
                          &listed)) {
        return NULL;
    }
    Loan *loans = NULL;
    int64_t count = PyTuple_Size(listed), pieces = 0;
    Slice *slices = scratch(&loans, count, sizeof(Slice));
    uint32_t (*keys)[DIGEST / 4] = slices ? scratch(&loans, count, DIGEST) : NULL;
    bool ready = keys;
    for (int64_t i = 0; ready && i < count; i++) {
        ready = PyArg_Parse(PyTuple_GetItem(listed, i), "(OO&)", &owner, to_hash_key, keys[i]) &&
                borrow_slice(&loans, owner, &layout, first + i, bits, &slices[i]);
        pieces += ready ? slices[i].count : 0;
    }
    PyObject *result = ready ? PyBytes_FromStringAndSize(NULL, pieces * DIGEST) : NULL;
    if (result) {
        uint8_t *digests = (uint8_t *)PyBytes_AsString(result);
        bool brief = count * packed_bytes(layout.blocks, bits) <= BRIEF_BYTES;
        PyThreadState *thread = brief ? NULL : PyEval_SaveThread();
        for (int64_t i = 0; ready && i < count; digests += slices[i++].count * DIGEST)
            ready = chosen->leaves(&layout, slices[i], keys[i], digests);
        if (thread) PyEval_RestoreThread(thread);
        if (!ready) {
            Py_DECREF(result);
            result = PyErr_NoMemory();
        }
    }
    give_back(loans);
    return result;
}

static PyObject *nodes(PyObject *self, PyObject *args) {
    uint32_t key[DIGEST / 4];
    PyObject *below;
    if (!PyArg_ParseTuple(args, "SO&", &below, to_hash_key, key)) return NULL;
    Loan *loans = NULL;
    int64_t size = PyBytes_Size(below);
    bool paired = size % (2 * DIGEST) == 0 || refuse("expected pairs of digests");
    uint8_t *pairs = paired ? scratch(&loans, size, 1) : NULL;
    PyObject *result = pairs ? PyBytes_FromStringAndSize(NULL, size / 2) : NULL;
    if (result) {
        memcpy(pairs, PyBytes_AsString(below), (size_t)size);
        chosen->nodes(key, pairs, size / (2 * DIGEST), (uint8_t *)PyBytes_AsString(result));
    }
    give_back(loans);
    return result;
}

static PyObject *checksum(PyObject *self, PyObject *args) {
    PyObject *owner, *result = NULL;
    long long first;
    if (!PyArg_ParseTuple(args, "OL", &owner, &first)) return NULL;
    Loan *loans = NULL;
    Py_buffer *view = borrow(&loans, owner, PyBUF_SIMPLE);
    if (view) {
        PyThreadState *thread = view->len / 4 <= PIECE_FLOATS ? NULL : PyEval_SaveThread();
        uint64_t sum = chosen->checksum(view->buf, view->len / 4, first);
        if (thread) PyEval_RestoreThread(thread);
        result = PyLong_FromUnsignedLongLong(sum);
    }
    give_back(loans);
    return result;
}

static PyObject *all_within(PyObject *self, PyObject *args) {
    PyObject *owner;
    float limit;
    if (!PyArg_ParseTuple(args, "Of", &owner, &limit)) return NULL;
    Loan *loans = NULL;
    Py_ssize_t count = PyObject_Size(owner);
    float *values;
    bool ready = count >= 0 && borrow_floats(&loans, owner, count, 0, &values), found = false;
    if (ready) RUN(found = kernels->within(values, count, limit));
    give_back(loans);
    return ready ? PyBool_FromLong(found) : NULL;
}

static PyObject *add(PyObject *self, PyObject *args) {
    PyObject *total, *part;
    Addition job;
    if (!PyArg_ParseTuple(args, "OOpf", &total, &part, &job.begins, &job.divisor)) return NULL;
    Loan *loans = NULL;
    Py_ssize_t count = PyObject_Size(total);
    bool ready = count >= 0 && borrow_floats(&loans, total, count, PyBUF_WRITABLE, &job.total) &&
                 borrow_floats(&loans, part, count, 0, &job.part);
    bool found = false;
    if (ready) RUN(found = kernels->add(job, count));
    give_back(loans);
    return ready ? PyBool_FromLong(found) : NULL;
}

static PyObject *threads(PyObject *self, PyObject *args) {
    int count;
    if (!PyArg_ParseTuple(args, "i", &count)) return NULL;
    if (count > 0) thread_limit = count < MOST_THREADS ? count : MOST_THREADS;
    return PyLong_FromLong(thread_limit);
}

static PyObject *wholes(PyObject *self, PyObject *args) {
    PyObject *owners[3];
    int rows, columns, by_rows;
    if (!PyArg_ParseTuple(args, "OiipOO", owners, &rows, &columns, &by_rows, owners + 1, owners + 2))
        return NULL;
    Loan *loans = NULL;
    float *x, *out, *units;
    bool ready = ((rows > 0 && columns > 0) || refuse("the matrix is empty")) &&
                 borrow_floats(&loans, owners[0], (int64_t)rows * columns, 0, &x) &&
                 borrow_floats(&loans, owners[1], (int64_t)rows * columns, PyBUF_WRITABLE, &out) &&
                 borrow_floats(&loans, owners[2], by_rows ? rows : columns, PyBUF_WRITABLE, &units);
    if (ready) RUN(kernels->wholes(x, rows, columns, by_rows, out, units));
    give_back(loans);
    return ready ? Py_NewRef(Py_None) : NULL;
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
    {"mix", mix, METH_VARARGS, NULL},             {"length", length, METH_VARARGS, NULL},
    {"decode", decode, METH_VARARGS, NULL},       {"lengths", lengths, METH_VARARGS, NULL},
    {"aggregate", aggregate, METH_VARARGS, NULL}, {"update", update, METH_VARARGS, NULL},
    {"builds", list_builds, METH_NOARGS, NULL},   {"use_build", use_build, METH_VARARGS, NULL},
    {"leaves", leaves, METH_VARARGS, NULL},       {"threads", threads, METH_VARARGS, NULL},
    {"all_within", all_within, METH_VARARGS, NULL}, {"add", add, METH_VARARGS, NULL},
    {"nodes", nodes, METH_VARARGS, NULL},         {"checksum", checksum, METH_VARARGS, NULL},
    {"wholes", wholes, METH_VARARGS, NULL},       {NULL, NULL, 0, NULL},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__kernels(void) {
    fill_tables();
    build_count = 0;
    builds[build_count++] = &scalar_kernels;
    builds[build_count++] = &vector128_kernels;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2")) builds[build_count++] = &avx2_kernels;
    if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) {
        builds[build_count++] = &avx512_kernels;
    }
#endif
    chosen = builds[build_count - 1];
    return PyModule_Create(&module);
}
