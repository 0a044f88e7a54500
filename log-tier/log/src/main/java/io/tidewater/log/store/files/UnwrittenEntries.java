package io.tidewater.log.store.files;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Log entries that were committed ahead of the leader's disk. They are kept whole, since most are
 * let go before a job is read from them. Background tasks read them too.
 */
public final class UnwrittenEntries {
  private final NavigableMap<Long, byte[]> byLastSequence = new ConcurrentSkipListMap<>();
  private long bytes;

  public void add(long lastSequence, byte[] entry) {
    byLastSequence.put(lastSequence, entry);
    bytes += entry.length;
  }

  public void removeThrough(long sequence) {
    while (bytes > 0 && byLastSequence.firstKey() <= sequence) {
      bytes -= byLastSequence.pollFirstEntry().getValue().length;
    }
  }

  /** For a job that was applied as unwritten. */
  byte @Nullable [] with(long sequence) {
    Map.Entry<Long, byte[]> found = byLastSequence.ceilingEntry(sequence);
    return found == null ? null : found.getValue();
  }

  long bytes() {
    return bytes;
  }
}
