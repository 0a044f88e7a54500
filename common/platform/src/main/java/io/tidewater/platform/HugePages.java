package io.tidewater.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Memory for writes that pass the page cache by. A disk takes such a write page by page, and far
 * faster when the pages are huge. Linux is asked for those, and is free to decline.
 */
public final class HugePages {
  private static final int BYTES = 2 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  private HugePages() {}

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

  private static void advise(MemorySegment memory, int advice) {
    MethodHandle madvise = Linux.link("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    Linux.call(() -> (int) madvise.invokeExact(memory, memory.byteSize(), advice));
  }
}
