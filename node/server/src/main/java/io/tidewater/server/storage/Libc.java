package io.tidewater.server.storage;

import static io.tidewater.platform.Linux.call;
import static io.tidewater.platform.Linux.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.platform.Linux;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Linux's calls on files that Java has no form of. A negative result is a failure. */
final class Libc {
  static final int O_RDONLY = 0;
  static final int O_WRONLY = 1;
  static final int SEEK_DATA = 3;
  static final int SEEK_HOLE = 4;
  static final int FADV_RANDOM = 1;
  static final int FADV_WILLNEED = 3;

  private static final int O_CLOEXEC = 0x80000;
  private static final int PUNCH_HOLE_KEEP_SIZE = 3;

  /** Linked at the first call, so never on another system. */
  private static final class Calls {
    static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
    static final MethodHandle UMASK = link("umask", JAVA_INT, JAVA_INT);
    static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
    static final MethodHandle PREAD =
        link("pread", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
    static final MethodHandle FADVISE =
        link("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    static final MethodHandle FALLOCATE =
        link("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
    static final MethodHandle STATFS = link("statfs", JAVA_INT, ADDRESS, ADDRESS);
    static final MethodHandle GETEUID = link("geteuid", JAVA_INT);
    static final MethodHandle LSEEK = link("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
  }

  /** What {@code statfs} says of a file system. */
  record FileSystem(
      long type,
      long blockBytes,
      long blocks,
      long freeBlocks,
      long availableBlocks,
      long inodes,
      long freeInodes) {}

  private Libc() {}

  /** Null where the call fails, or its structure may have another layout. */
  static @Nullable FileSystem statfs(Path path) {
    if (!Linux.IS_HERE || !Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))) {
      return null;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment into = arena.allocate(JAVA_LONG, 15);
      if (call(() -> (int) Calls.STATFS.invokeExact(arena.allocateFrom(path.toString()), into))
          < 0) {
        return null;
      }
      long[] fields = into.toArray(JAVA_LONG);
      return new FileSystem(
          fields[0], fields[9], fields[2], fields[3], fields[4], fields[5], fields[6]);
    }
  }

  static boolean isRoot() {
    return Linux.IS_HERE && call(() -> (int) Calls.GETEUID.invokeExact()) == 0;
  }

  /** It fails on any other system, so that no call there has a descriptor to use. */
  static int open(Path path, int mode) {
    if (!Linux.IS_HERE) {
      return -1;
    }
    try (Arena arena = Arena.ofConfined()) {
      return (int)
          call(() ->
              (int) Calls.OPEN.invokeExact(arena.allocateFrom(path.toString()), mode | O_CLOEXEC));
    }
  }

  static long pread(int descriptor, MemorySegment into, long bytes, long position) {
    return call(() -> (long) Calls.PREAD.invokeExact(descriptor, into, bytes, position));
  }

  /** A length of 0 reaches the file's end. It is only advice, so a failure is ignored. */
  static void fadvise(int descriptor, long position, long length, int advice) {
    call(() -> (int) Calls.FADVISE.invokeExact(descriptor, position, length, advice));
  }

  static int punchHole(int descriptor, long position, long length) {
    return fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, position, length);
  }

  static int allocate(int descriptor, long position, long length) {
    return fallocate(descriptor, 0, position, length);
  }

  private static int fallocate(int descriptor, int mode, long position, long length) {
    return (int) call(() -> (int) Calls.FALLOCATE.invokeExact(descriptor, mode, position, length));
  }

  static long lseek(int descriptor, long position, int whence) {
    return call(() -> (long) Calls.LSEEK.invokeExact(descriptor, position, whence));
  }

  static void umask(int mask) {
    if (Linux.IS_HERE) {
      call(() -> (int) Calls.UMASK.invokeExact(mask));
    }
  }

  static void close(int descriptor) {
    call(() -> (int) Calls.CLOSE.invokeExact(descriptor));
  }
}
