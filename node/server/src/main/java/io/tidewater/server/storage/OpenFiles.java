package io.tidewater.server.storage;

import io.tidewater.platform.ReadableFile;
import io.tidewater.server.runtime.Descriptors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps the files that were last read open, as a drain reads one for each job of a rare type. */
final class OpenFiles {
  /** Enough for 200 million small jobs, if sockets leave that many descriptors. */
  static final long FILES_MAX = Math.clamp(Descriptors.MAX / 16, 128, 4_096);

  interface Opener {
    ReadableFile open(String name) throws IOException;
  }

  /** Each user closes it once, and so does the list when it lets go. */
  private static final class Shared implements ReadableFile {
    private final ReadableFile file;
    private final AtomicInteger users = new AtomicInteger(1);

    Shared(ReadableFile file) {
      this.file = file;
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      file.read(position, into);
    }

    @Override
    public void prefetch(long position, int length) {
      file.prefetch(position, length);
    }

    @Override
    public void close() throws IOException {
      if (users.decrementAndGet() == 0) {
        file.close();
      }
    }
  }

  private final LinkedHashMap<String, Shared> byName = new LinkedHashMap<>(16, 0.75f, true);
  private final Opener opener;

  OpenFiles(Opener opener) {
    this.opener = opener;
  }

  synchronized ReadableFile open(String name) throws IOException {
    Shared shared = byName.get(name);
    if (shared == null) {
      if (byName.size() == FILES_MAX) {
        byName.pollFirstEntry().getValue().close();
      }
      shared = new Shared(opener.open(name));
      byName.put(name, shared);
    }
    shared.users.incrementAndGet();
    return shared;
  }

  /** Must come before the name is deleted, or the file would keep its space. */
  synchronized void forget(String name) throws IOException {
    Shared shared = byName.remove(name);
    if (shared != null) {
      shared.close();
    }
  }

  synchronized void forgetAll() throws IOException {
    for (String name : List.copyOf(byName.keySet())) {
      forget(name);
    }
  }
}
