package io.tidewater.log.store.finished;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.SetAside;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/**
 * How many records a shard's tables hold, all with numbers under {@code below}. It is the name of
 * an empty file outside the index, so that a salvage can count those that were lost with it.
 * Blocking.
 */
public record KeptCount(long below, long records) {
  public static final KeptCount NONE = new KeptCount(0, 0);

  static KeptCount of(List<FinishedTable> tables) {
    return new KeptCount(
        tables.stream().mapToLong(table -> table.lastNumber() + 1).max().orElse(0),
        tables.stream().mapToLong(table -> table.row().records()).sum());
  }

  public static KeptCount in(SetAside aside, int shard) throws IOException {
    return namesIn(aside.disk(), aside.folder() + "/" + SetAside.COUNTS, shard).stream()
        .map(name -> name.split("-", -1))
        .map(parts -> new KeptCount(Long.parseLong(parts[1]), Long.parseLong(parts[2])))
        .max(Comparator.comparingLong(KeptCount::below))
        .orElse(NONE);
  }

  /** With the records of a log entry that no table has yet. */
  public KeptCount with(byte[] entry) {
    long next = below;
    long count = records;
    for (Note note : requireNonNullElse(LogEntry.of(entry).changes().notes(), List.<Note>of())) {
      if (note instanceof Note.Ended ended) {
        long from = next;
        count += ended.records().stream().filter(record -> record.number() >= from).count();
        next = Math.max(next, ended.below());
      }
    }
    return new KeptCount(next, count);
  }

  public void store(Disk disk, int shard) throws IOException {
    List<String> stored = namesIn(disk, SetAside.COUNTS, shard);
    String name = shard + "-" + below + "-" + records;
    try {
      if (records > 0 && !stored.contains(name)) {
        disk.open(SetAside.COUNTS + "/" + name).close();
      }
    } catch (DiskFullException _) {
      // A full disk must not fail the write that this follows.
      return;
    }
    for (String earlier : stored) {
      if (!earlier.equals(name)) {
        disk.delete(SetAside.COUNTS + "/" + earlier);
      }
    }
  }

  private static List<String> namesIn(Disk disk, String folder, int shard) throws IOException {
    return disk.list(folder).stream()
        .filter(name -> name.matches(shard + "(-[0-9]{1,18}){2}"))
        .toList();
  }
}
