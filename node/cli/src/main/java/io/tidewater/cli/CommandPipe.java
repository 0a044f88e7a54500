package io.tidewater.cli;

import static io.tidewater.platform.Linux.call;
import static io.tidewater.platform.Linux.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidewater.platform.Linux;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A pipe that lasts as long as any process holds it. Java's own are closed when the command exits,
 * though its children may still be writing. Whoever opens an end keeps it after {@link #close}.
 */
final class CommandPipe implements AutoCloseable {
  private static final MethodHandle PIPE = link("pipe", JAVA_INT, ADDRESS);
  private static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle FCNTL = link("fcntl", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final int F_SETPIPE_SZ = 1031;
  private static final int CAPACITY_BYTES_MIN = 4 << 10;
  private static final String DESCRIPTORS = Linux.IS_HERE ? "/proc/self/fd/" : "/dev/fd/";

  private final int[] ends;

  CommandPipe() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment into = arena.allocate(JAVA_INT, 2);
      if (call(() -> (int) PIPE.invokeExact(into)) < 0) {
        throw new IOException("cannot make a pipe: too many open files");
      }
      ends = into.toArray(JAVA_INT);
    }
  }

  File readEnd() {
    return new File(DESCRIPTORS + ends[0]);
  }

  File writeEnd() {
    return new File(DESCRIPTORS + ends[1]);
  }

  InputStream openForReading() throws IOException {
    return new FileInputStream(readEnd());
  }

  /** Writes all of the bytes, or none if the pipe cannot hold them. */
  boolean tryFill(byte[] bytes) throws IOException {
    if (bytes.length > CAPACITY_BYTES_MIN && !tryResize(bytes.length)) {
      return false;
    }
    try (OutputStream out = new FileOutputStream(writeEnd())) {
      out.write(bytes);
    }
    return true;
  }

  private boolean tryResize(int bytes) {
    return Linux.IS_HERE && call(() -> (int) FCNTL.invokeExact(ends[1], F_SETPIPE_SZ, bytes)) >= 0;
  }

  @Override
  public void close() {
    for (int end : ends) {
      call(() -> (int) CLOSE.invokeExact(end));
    }
  }
}
