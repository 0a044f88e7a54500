// Preloaded into nodes by scripts/disk-calls. Records each call on a file under DISK_CALLS_UNDER.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CALLS_MAX (4 << 20)
#define FILES_MAX 65536

struct call {
  long start, nanos, bytes;
  char thread[16], name[12], folder[12];
};

static struct call *calls;
static atomic_long count;
static char folders[FILES_MAX][12];
static const char *under;

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

__attribute__((constructor)) static void begin(void) {
  char path[4096];
  under = getenv("DISK_CALLS_UNDER");
  snprintf(path, sizeof path, "%s/%d", getenv("DISK_CALLS_INTO"), getpid());
  int fd = syscall(SYS_openat, AT_FDCWD, path, O_CREAT | O_RDWR, 0600);
  if (syscall(SYS_ftruncate, fd, CALLS_MAX * sizeof *calls) != 0) abort();
  calls = mmap(0, CALLS_MAX * sizeof *calls, PROT_WRITE, MAP_SHARED, fd, 0);
  syscall(SYS_close, fd);
}

static const char *folder_of(const char *path) {
  static const char *known[] = {"/wal.synced", "/wal", "/spill", "/index", "/ballast"};
  if (!under || strncmp(path, under, strlen(under)) != 0) return "";
  for (int i = 0; i < 5; i++)
    if (strstr(path + strlen(under), known[i])) return known[i] + 1;
  return "";
}

static const char *folder_at(int fd) { return fd >= 0 && fd < FILES_MAX ? folders[fd] : ""; }

static void record(const char *name, const char *folder, long start, long bytes) {
  long at = *folder ? count++ : CALLS_MAX;
  if (at >= CALLS_MAX) return;
  calls[at] = (struct call){start, now() - start, bytes};
  prctl(PR_GET_NAME, calls[at].thread);
  strcpy(calls[at].name, name);
  strcpy(calls[at].folder, folder);
}

#define TIMED(type, function, name, folder, bytes, parameters, arguments) \
  type function parameters {                                              \
    static type(*real) parameters;                                        \
    if (!real) real = dlsym(RTLD_NEXT, #function);                        \
    const char *where = folder;                                           \
    long start = *where ? now() : 0;                                      \
    type result = real arguments;                                         \
    record(name, where, start, bytes);                                    \
    return result;                                                        \
  }

TIMED(ssize_t, pwrite64, "write", folder_at(f), n, (int f, const void *b, size_t n, off64_t at), (f, b, n, at))
TIMED(ssize_t, write, "write", folder_at(f), n, (int f, const void *b, size_t n), (f, b, n))
TIMED(int, fdatasync, "sync", folder_at(f), 0, (int f), (f))
TIMED(int, fsync, "fsync", folder_at(f), 0, (int f), (f))
TIMED(int, ftruncate64, "truncate", folder_at(f), 0, (int f, off64_t n), (f, n))
TIMED(int, unlink, "unlink", folder_of(p), 0, (const char *p), (p))
TIMED(int, link, "link", folder_of(q), 0, (const char *p, const char *q), (p, q))
TIMED(int, rename, "rename", folder_of(q), 0, (const char *p, const char *q), (p, q))

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  long start = now();
  int fd = syscall(SYS_openat, AT_FDCWD, path, flags, va_arg(rest, int));
  va_end(rest);
  if (fd >= 0 && fd < FILES_MAX) {
    strcpy(folders[fd], folder_of(path));
    record("open", folders[fd], start, 0);
  }
  return fd;
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));

int close(int fd) {
  char folder[12];
  strcpy(folder, folder_at(fd));
  if (*folder) folders[fd][0] = 0;
  long start = now();
  int result = syscall(SYS_close, fd);
  record("close", folder, start, 0);
  return result;
}
