/* swarmgrad.tasks.exact._native: calls a kernel without the GIL. cpu.py is its only caller, and answers for
 * the addresses that it passes. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <fenv.h>

#include "kernels.h"

static const Build *builds[5];
static int build_count;

bool share_out(Job *job, const void *arguments, int64_t items, size_t scratch_bytes, int threads) {
    bool done = true;
#pragma omp parallel num_threads(threads) if (items > 1 && threads > 1) reduction(&& : done)
    {
        /* Another library may have told this thread to flush subnormal numbers. */
        fenv_t mode;
        fegetenv(&mode);
        fesetenv(FE_DFL_ENV);
        void *scratch = allocate(scratch_bytes);
        done = scratch;
#pragma omp for schedule(guided)
        for (int64_t item = 0; item < items; item++) {
            if (scratch) job(arguments, item, scratch);
        }
        free(scratch);
        fesetenv(&mode);
    }
    return done;
}

static PyObject *call(PyObject *self, PyObject *args) {
    int build, kernel, threads;
    const char *packed;
    Py_ssize_t size;
    int64_t arguments[256];
    if (!PyArg_ParseTuple(args, "iiy#i", &build, &kernel, &packed, &size, &threads)) return NULL;
    if (build < 0 || build >= build_count || kernel < 0 || kernel >= KERNEL_COUNT || threads < 1 ||
        size > (Py_ssize_t)sizeof(arguments)) {
        return PyErr_Format(PyExc_ValueError, "there is no such kernel");
    }
    memcpy(arguments, packed, size);
    PyThreadState *thread = PyEval_SaveThread();
    bool done = builds[build]->kernels[kernel](arguments, threads);
    PyEval_RestoreThread(thread);
    return done ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static PyObject *names(PyObject *self, PyObject *unused) {
    PyObject *list = PyList_New(build_count);
    for (int i = 0; list && i < build_count; i++) {
        PyObject *name = PyUnicode_FromString(builds[i]->name);
        if (!name || PyList_SetItem(list, i, name) < 0) Py_CLEAR(list);
    }
    return list;
}

static PyMethodDef methods[] = {{"call", call, METH_VARARGS}, {"builds", names, METH_NOARGS}, {NULL}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
    build_count = 0;
    builds[build_count++] = &portable_build;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
        builds[build_count++] = &avx2_build;
#ifdef HAS_AVX2_VNNI
        if (__builtin_cpu_supports("avxvnni")) builds[build_count++] = &avx2_vnni_build;
#endif
    }
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
        __builtin_cpu_supports("avx512vl")) {
        builds[build_count++] = &avx512_build;
        if (__builtin_cpu_supports("avx512vnni")) builds[build_count++] = &avx512_vnni_build;
    }
#endif
    return PyModule_Create(&module);
}
