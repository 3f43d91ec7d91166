// What memory allows: nanoseconds for each row of 256 bytes, with several threads at once.
//
//     cc -O2 -mavx2 -pthread memory.c -lm -o memory && ./memory
#define _GNU_SOURCE
#include <immintrin.h>
#include <math.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

enum { ROW = 256, PARTS = 8, REPLICAS = 3, PART_ROWS = 625000, PIECE = 44000, AHEAD = 16, BATCHES = 6 };
enum { READ, READ_NTA, WRITE, BY_PIECE, BY_PIECE_NTA, SORTED, IN_ORDER, ONE_REPLICA, PLAIN, LINES, KINDS };
static const char *names[] = {"read", "read, non-temporal", "stream", "gather by piece", "non-temporal",
                              "sorted pieces", "in order", "one replica", "plain stores", "random lines"};

struct move { uint32_t from, to; };
static char *store;
static int kind;
static pthread_barrier_t start;

static char *huge(size_t bytes) {
    char *at = aligned_alloc(2 << 20, bytes);
    madvise(at, bytes, MADV_HUGEPAGE);
    return memset(at, 1, bytes);
}

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e9 + t.tv_nsec;
}

static int by_source(const void *a, const void *b) {
    return (int)((struct move *)a)->from - (int)((struct move *)b)->from;
}

// Low rows are the hot ones, as in a partition.
static void plan(struct move *moves, unsigned *seed) {
    for (int part = 0; part < PARTS; part++) {
        int copy = kind == ONE_REPLICA ? 0 : rand_r(seed) % REPLICAS;
        for (int at = 0; at < PIECE; at++) {
            uint32_t row = PART_ROWS * pow(rand_r(seed) / (RAND_MAX + 1.0), 2), to = at * PARTS + part;
            moves[kind == IN_ORDER ? to : part * PIECE + at] =
                (struct move){(copy * PARTS + part) * PART_ROWS + row, to};
        }
        if (kind == SORTED) qsort(moves + part * PIECE, PIECE, sizeof *moves, by_source);
    }
}

static inline void fetch(const char *at, int is_nta) {
    is_nta ? _mm_prefetch(at, _MM_HINT_NTA) : _mm_prefetch(at, _MM_HINT_T0);
}

static void batch(const struct move *moves, char *x) {
    __m256i sum = _mm256_setzero_si256();
    int is_nta = kind == READ_NTA || kind == BY_PIECE_NTA;
    for (size_t at = 0; at < PARTS * PIECE; at++) {
        __m256i *from = (__m256i *)(store + (size_t)moves[at].from * ROW);
        __m256i *to = (__m256i *)(x + (size_t)moves[at].to * ROW), *next = (__m256i *)(x + at * ROW);
        const char *later = store + (size_t)moves[at + AHEAD].from * ROW;
        if (kind <= READ_NTA) {
            for (int i = 0; i < 4; i++) fetch((char *)next + 4096 + 64 * i, is_nta);
            for (int i = 0; i < 8; i++) sum ^= next[i];
        } else if (kind == WRITE) {
            for (int i = 0; i < 8; i++) _mm256_stream_si256(next + i, sum);
        } else if (kind == LINES) {
            fetch(later, 0), sum ^= *from;
        } else {
            for (int i = 0; i < 4; i++) fetch(later + 64 * i, is_nta);
            for (int i = 0; i < 8; i++) kind == PLAIN ? (void)(to[i] = from[i]) : _mm256_stream_si256(to + i, from[i]);
        }
    }
    *(volatile __m256i *)x = sum;
}

static void *work(void *number) {
    static char *matrices[64];
    unsigned seed = (size_t)number;
    char *x = matrices[seed] ? matrices[seed] : (matrices[seed] = huge(92 << 20));
    struct move *moves = calloc(BATCHES * PARTS * PIECE + AHEAD, sizeof *moves);
    for (int at = 0; at < BATCHES; at++) plan(moves + at * PARTS * PIECE, &seed);
    pthread_barrier_wait(&start);
    double began = now();
    for (int at = 0; at < 3 * BATCHES; at++) batch(moves + at % BATCHES * PARTS * PIECE, x);
    size_t took = now() - began;
    free(moves);
    return (void *)took;
}

int main(void) {
    store = huge(((size_t)REPLICAS * PARTS * PART_ROWS * ROW | ((2 << 20) - 1)) + 1);
    printf("%-20s %6d %6d %6d %6d threads\n", "", 1, 4, 8, 16);
    for (kind = 0; kind < KINDS; kind++, puts("")) {
        printf("%-20s", names[kind]);
        for (size_t count = 1; count <= 16; count *= count == 1 ? 4 : 2) {
            pthread_t threads[16];
            pthread_barrier_init(&start, NULL, count);
            for (size_t at = 0; at < count; at++) pthread_create(threads + at, NULL, work, (void *)at);
            double total = 0;
            for (size_t at = 0, took; at < count; at++) pthread_join(threads[at], (void **)&took), total += took;
            printf(" %6.1f", total / count / (3 * BATCHES * PARTS * PIECE));
        }
    }
}
