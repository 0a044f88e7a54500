// Preloaded into a node by scripts/power-cuts. It stops the node at a chosen sync of its data.
// The file that STOP_PLAN names holds "crash|cut COUNT before|after PATTERN", and is read at each
// sync. SLOW_TABLES_MS delays the syncs of the index's tables, as a busy disk would.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define EXT4_IOC_SHUTDOWN _IOR('X', 125, uint32_t)
#define EXT4_GOING_FLAGS_NOLOGFLUSH 2

static atomic_int matches;

static void stop(int fd, const char *how, const char *path) {
  uint32_t flags = EXT4_GOING_FLAGS_NOLOGFLUSH;
  if (strcmp(how, "cut") == 0 && ioctl(fd, EXT4_IOC_SHUTDOWN, &flags) != 0) abort();
  dprintf(STDERR_FILENO, "stopped at %s\n", path);
  kill(getpid(), SIGKILL);
  pause();
}

static int sync_or_stop(long call, int fd) {
  char link[32], path[PATH_MAX] = "", how[8], when[8], pattern[PATH_MAX];
  int count = 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  FILE *plan = fopen(getenv("STOP_PLAN"), "r");
  int stops = readlink(link, path, sizeof path - 1) > 0 && plan &&
              fscanf(plan, "%7s %d %7s %4000s", how, &count, when, pattern) == 4 &&
              fnmatch(pattern, path, 0) == 0 && ++matches == count;
  if (plan) fclose(plan);
  if (stops && strcmp(when, "before") == 0) stop(fd, how, path);
  if (fnmatch("*.sst", path, 0) == 0) usleep(1000 * atoi(getenv("SLOW_TABLES_MS")));
  int result = syscall(call, fd);
  if (stops) stop(fd, how, path);
  return result;
}

int fsync(int fd) { return sync_or_stop(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_or_stop(SYS_fdatasync, fd); }
