/* Shares a long pass among threads. They last for one call, so a process may fork between calls. */
#include "kernels.h"

#include <pthread.h>

int thread_limit = 1;

typedef struct {
    Work work;
    void *job;
    int64_t count, stride;
    atomic_llong next;
} Shared;

static void *take_stretches(void *pointer) {
    Shared *shared = pointer;
    for (int64_t first; (first = atomic_fetch_add(&shared->next, shared->stride)) < shared->count;) {
        int64_t stop = first + shared->stride;
        shared->work(shared->job, first, stop < shared->count ? stop : shared->count);
    }
    return NULL;
}

/* A new thread inherits the floating-point mode. If the system refuses one, the others do its share. */
void spread(Work work, void *job, int64_t count, int64_t stride) {
    Shared shared = {work, job, count, stride, 0};
    pthread_t helpers[MOST_THREADS];
    int started = 0, limit = thread_limit;
    while (started + 1 < limit && (started + 1) * stride < count &&
           !pthread_create(&helpers[started], NULL, take_stretches, &shared)) {
        started++;
    }
    take_stretches(&shared);
    while (started) pthread_join(helpers[--started], NULL);
}
