/* Keyed BLAKE3 of many messages of one length, and a checksum against bad memory.
 *
 * The library hashes one message at a time, and a piece is too short to fill its registers. Here the lanes
 * take chunks of any of the messages. The digests are the library's.
 */
#pragma once

#include "lanes.h"

enum { MESSAGE_BLOCK = 64, CHUNK = 1024 };
enum { CHUNK_START = 1, CHUNK_END = 2, PARENT = 4, ROOT = 8, KEYED = 16 };

INLINE Words rotated(Words words, int bits) { return words >> bits | words << (32 - bits); }

INLINE void quarter_round(Words *v, int a, int b, int c, int d, Words x, Words y) {
    v[d] = rotated(v[d] ^ (v[a] += v[b] + x), 16);
    v[b] = rotated(v[b] ^ (v[c] += v[d]), 12);
    v[d] = rotated(v[d] ^ (v[a] += v[b] + y), 8);
    v[b] = rotated(v[b] ^ (v[c] += v[d]), 7);
}

INLINE void compress(Words *chain, Words *message, Words counters, uint32_t bytes, uint32_t flags) {
    static const uint8_t next[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
    const uint32_t rest[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0, 0, bytes, flags};
    Words v[16], moved[16];
    UNROLLED_FOR(int i = 0; i < 8; i++) v[i] = chain[i], v[8 + i] = (Words){0} + rest[i];
    v[12] = counters;
    UNROLLED_FOR(int round = 0; round < 7; round++) {
        UNROLLED_FOR(int i = 0; i < 8; i++) {
            int skew = i / 4; /* The columns, and then the diagonals. */
            quarter_round(v, i % 4, 4 + (i + skew) % 4, 8 + (i + 2 * skew) % 4, 12 + (i + 3 * skew) % 4,
                          message[2 * i], message[2 * i + 1]);
        }
        UNROLLED_FOR(int i = 0; i < 16; i++) moved[i] = message[next[i]];
        UNROLLED_FOR(int i = 0; i < 16; i++) message[i] = moved[i];
    }
    UNROLLED_FOR(int i = 0; i < 8; i++) chain[i] = v[i] ^ v[8 + i];
}

/* Chunks or parents of one size, which wait until they fill the lanes. Each is padded with zeros to a block. */
typedef struct {
    const uint32_t *key;
    int64_t bytes;
    uint32_t first_flags, last_flags;
    int count;
    const uint8_t *sources[WIDTH];
    uint8_t *targets[WIDTH];
    Words counters;
} Batch;

/* A target may overlap any source that is already in the batch. */
APART void flush_batch(Batch *batch) {
    if (!batch->count) return;
    Words chain[8], message[16];
    for (unsigned lane = (unsigned)batch->count; lane < WIDTH; lane++) batch->sources[lane] = batch->sources[0];
    UNROLLED_FOR(int i = 0; i < 8; i++) chain[i] = (Words){0} + batch->key[i];
    for (int64_t at = 0; at < batch->bytes; at += MESSAGE_BLOCK) {
        UNROLLED_FOR(int first = 0; first < 16; first += WIDTH) {
            UNROLLED_FOR(int lane = 0; lane < WIDTH; lane++)
                memcpy(&message[first + lane], batch->sources[lane] + at + 4 * first, sizeof(Words));
            transpose(message + first);
        }
        bool last = at + MESSAGE_BLOCK >= batch->bytes;
        compress(chain, message, batch->counters, last ? (uint32_t)(batch->bytes - at) : MESSAGE_BLOCK,
                 KEYED | (at ? 0 : batch->first_flags) | (last ? batch->last_flags : 0));
    }
    int32_t words[8][WIDTH];
    UNROLLED_FOR(int i = 0; i < 8; i++) store_ints(words[i], (Ints)chain[i]);
    for (int lane = 0; lane < batch->count; lane++) {
        UNROLLED_FOR(int i = 0; i < 8; i++) memcpy(batch->targets[lane] + 4 * i, &words[i][lane], 4);
    }
    batch->count = 0;
}

INLINE void add_to_batch(Batch *batch, const uint8_t *source, int64_t counter, uint8_t *target) {
    batch->sources[batch->count] = source;
    batch->targets[batch->count] = target;
    batch->counters[batch->count] = (uint32_t)counter;
    if (++batch->count == WIDTH) flush_batch(batch);
}

INLINE int64_t in_whole_blocks(int64_t bytes) { return (bytes + MESSAGE_BLOCK - 1) & -MESSAGE_BLOCK; }

/* The messages are padded with zeros to whole blocks. Each is overwritten with the layers of its tree. */
static void hash_messages(const uint32_t *key, uint8_t *messages, int64_t count, int64_t bytes,
                          uint8_t *digests) {
    int64_t stride = in_whole_blocks(bytes), last = (bytes - 1) / CHUNK;
    uint8_t *end = messages + count * stride;
#define EACH_MESSAGE(message) for (uint8_t *message = messages; message < end; message += stride)
    Batch batch = {key, CHUNK, CHUNK_START, CHUNK_END};
    for (int64_t i = 0; i < last; i++) {
        EACH_MESSAGE(message) add_to_batch(&batch, message + i * CHUNK, i, message + i * DIGEST);
    }
    flush_batch(&batch);
    batch = (Batch){key, bytes - last * CHUNK, CHUNK_START, CHUNK_END | (last ? 0 : ROOT)};
    EACH_MESSAGE(message) add_to_batch(&batch, message + last * CHUNK, last, message + last * DIGEST);
    flush_batch(&batch);
    for (int64_t nodes = last + 1; nodes > 1; nodes = (nodes + 1) / 2) {
        batch = (Batch){key, 2 * DIGEST, PARENT, nodes == 2 ? ROOT : 0};
        for (int64_t i = 0; i < nodes / 2; i++) {
            EACH_MESSAGE(message) add_to_batch(&batch, message + 2 * i * DIGEST, 0, message + i * DIGEST);
        }
        flush_batch(&batch);
        if (nodes % 2) {
            EACH_MESSAGE(message) memcpy(message + nodes / 2 * DIGEST, message + (nodes - 1) * DIGEST, DIGEST);
        }
    }
    for (int64_t i = 0; i < count; i++) memmove(digests + i * DIGEST, messages + i * stride, DIGEST);
}

static void nodes(const uint32_t *key, uint8_t *pairs, int64_t count, uint8_t *digests) {
    hash_messages(key, pairs, count, 2 * DIGEST, digests);
}

typedef struct {
    const Layout *layout;
    Slice slice;
    const uint32_t *key;
    uint8_t *digests;
    atomic_bool failed;
} Leaves;

/* LANES pieces at a time are copied out of the slice's turns, and hashed while they are in the cache. */
static void hash_pieces(void *pointer, int64_t first, int64_t stop) {
    Leaves *job = pointer;
    const Layout *layout = job->layout;
    const Slice slice = job->slice;
    int64_t size = packed_bytes(1, slice.bits) - KEY_BYTES, turns = layout->blocks / layout->widest;
    int64_t bytes = turns * size, stride = in_whole_blocks(bytes);
    uint8_t *pieces = aligned_alloc(64, (size_t)(LANES * stride));
    if (!pieces) job->failed = true;
    for (; pieces && first < stop; first += LANES) {
        int64_t count = stop - first < LANES ? stop - first : LANES;
        for (int64_t turn = 0; turn < turns; turn++) {
            const uint8_t *source = slice.bytes + packed_bytes(turn * layout->widest + first, slice.bits);
            for (int64_t i = 0; i < count; i++, source += size) {
                uint8_t *target = pieces + i * stride + turn * size;
                fetch_ahead(source, (int)(4 * layout->widest * size), 64);
                memcpy(target, source, (size_t)size);
            }
        }
        for (int64_t i = 0; i < count; i++) memset(pieces + i * stride + bytes, 0, (size_t)(stride - bytes));
        hash_messages(job->key, pieces, count, bytes, job->digests + first * DIGEST);
    }
    free(pieces);
}

static bool leaves(const Layout *layout, Slice slice, const uint32_t *key, uint8_t *digests) {
    Leaves job = {layout, slice, key, digests, false};
    spread(hash_pieces, &job, slice.count, pieces_in_stretch(layout, LANES));
    return !job.failed;
}

typedef struct {
    const uint8_t *bytes;
    int64_t first;
    atomic_ullong sum;
} Checksum;

/* Each word has an odd weight by its place, so a change of any one word changes the sum. */
static void add_words(void *pointer, int64_t start, int64_t stop) {
    Checksum *job = pointer;
    const uint8_t *bytes = job->bytes;
    const uint32_t stride = 2 * 0x9E3779B9u;
    uint64_t sum = 0;
#ifdef LOW_PRODUCTS /* The compiler would multiply all 64 bits, which takes three times as long. */
    typedef uint64_t Pairs __attribute__((vector_size(4 * WIDTH)));
    Pairs sums = {0}, words;
    Words weights;
    for (int i = 0; i < WIDTH; i++) weights[i] = (uint32_t)(job->first + start + i) * stride + 1;
    for (; start + WIDTH <= stop; start += WIDTH, weights += WIDTH * stride) {
        fetch_ahead(bytes + 4 * start, 4096, 64);
        memcpy(&words, bytes + 4 * start, sizeof words);
        sums += (Pairs)LOW_PRODUCTS(words, weights) + (Pairs)LOW_PRODUCTS(words >> 32, (Pairs)weights >> 32);
    }
    for (int i = 0; i < WIDTH / 2; i++) sum += sums[i];
#endif
    uint32_t weight = (uint32_t)(job->first + start) * stride + 1;
    for (int64_t i = start; i < stop; i++, weight += stride) {
        uint32_t word;
        memcpy(&word, bytes + 4 * i, 4);
        sum += (uint64_t)word * weight;
    }
    job->sum += sum;
}

static uint64_t checksum(const uint8_t *bytes, int64_t words, int64_t first) {
    Checksum job = {bytes, first, 0};
    spread(add_words, &job, words, STRETCH_FLOATS);
    return job.sum;
}
