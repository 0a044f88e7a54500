package io.tidewater.log.store.files;

import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Records that are not in a local file yet: fetched in catch-up or to mend damage, or committed
 * ahead of the leader's disk. They take the place of whatever the disk holds. Background tasks read
 * them too.
 */
public final class LooseRecords {
  private final NavigableMap<Long, byte[]> records = new ConcurrentSkipListMap<>();
  private final UnwrittenEntries unwritten = new UnwrittenEntries();
  private long bytes;

  /** These are not among what {@link #get} and {@link #between} give. */
  public UnwrittenEntries unwritten() {
    return unwritten;
  }

  public void put(long sequence, byte[] record) {
    if (records.putIfAbsent(sequence, record) == null) {
      bytes += record.length;
    }
  }

  public void remove(long sequence) {
    byte[] record = bytes == 0 ? null : records.remove(sequence);
    if (record != null) {
      bytes -= record.length;
    }
  }

  public byte @Nullable [] get(long sequence) {
    return records.isEmpty() ? null : records.get(sequence);
  }

  public Set<Long> between(long first, long last) {
    return records.subMap(first, true, last, true).keySet();
  }

  public long bytes() {
    return bytes + unwritten.bytes();
  }
}
