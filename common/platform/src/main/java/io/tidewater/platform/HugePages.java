package io.tidewater.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Asks Linux for huge pages. It is free to decline. */
public final class HugePages {
  private static final int BYTES = 2 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_COLLAPSE = 25;

  private HugePages() {}

  /** For writes that pass the page cache by, which a disk takes page by page. */
  public static ByteBuffer allocate(int bytes) {
    MemorySegment memory =
        Arena.ofAuto().allocate(Math.ceilDiv(bytes, BYTES) * (long) BYTES, BYTES);
    if (Linux.IS_HERE) {
      advise(memory, MADV_HUGEPAGE);
      // The arena has filled it with zeros, and so with small pages.
      advise(memory, MADV_DONTNEED);
    }
    return memory.asByteBuffer();
  }

  /** What this process has mapped from files whose names contain this. For Linux only. */
  @SuppressWarnings("restricted")
  public static List<MemorySegment> mappingsOf(String name) throws IOException {
    List<MemorySegment> mappings = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1)) {
      if (line.contains(name)) {
        String[] range = line.split("[- ]", 3);
        long from = Long.parseUnsignedLong(range[0], 16);
        long to = Long.parseUnsignedLong(range[1], 16);
        mappings.add(MemorySegment.ofAddress(from).reinterpret(to - from));
      }
    }
    return mappings;
  }

  /** Copies memory that is in use to huge pages, from Linux 6.1. Other threads go on meanwhile. */
  public static void move(MemorySegment memory) {
    advise(memory, MADV_COLLAPSE);
  }

  private static void advise(MemorySegment memory, int advice) {
    MethodHandle madvise = Linux.link("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    Linux.call(() -> (int) madvise.invokeExact(memory, memory.byteSize(), advice));
  }
}
