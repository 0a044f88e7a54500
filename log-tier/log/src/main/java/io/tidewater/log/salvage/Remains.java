package io.tidewater.log.salvage;

import io.tidewater.consensus.wal.OldLog;
import io.tidewater.consensus.wal.OldLog.Stretch;
import io.tidewater.consensus.wal.OldSegment;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one shard's unfinished and dead jobs out of set-aside files. Blocking. */
public final class Remains {
  private static final int CONTROL_GROUP = 0;

  private enum Source {
    KEPT_SEGMENT,
    KEPT_ENTRY,
    DAMAGED_KEPT_BATCH,
    END_OF_KEPT_SEGMENT,
    SPILL_FILE,
    LOG_ENTRY,
    DAMAGED_BATCH
  }

  private record Part(Source source, Stretch stretch) {}

  /**
   * Hears of each kept segment whose jobs of this shard are saved. Other shards may still need it.
   */
  public interface SegmentListener {
    void doneWith(String name) throws IOException;
  }

  private final Disk disk;
  private final int shard;
  private final SegmentListener segments;
  private final List<String> readSegments = new ArrayList<>();
  private final SetAside aside;
  private final LongPredicate ownsHash;
  private final OldStates states;
  private final ArrayDeque<Part> unread = new ArrayDeque<>();
  private final List<String> readFiles = new ArrayList<>();

  /** {@code ownsHash} picks the shard's jobs out of damaged batches, which name no shard. */
  public Remains(
      SetAside aside,
      OldLog log,
      @Nullable Index index,
      int shard,
      LongPredicate ownsHash,
      SegmentListener segments)
      throws IOException {
    this.ownsHash = ownsHash;
    disk = aside.disk();
    this.aside = aside;
    states = new OldStates(index, shard);

    this.segments = segments;
    this.shard = shard;
    addWhole(Source.KEPT_SEGMENT, keptSegments(aside));
    addWhole(Source.SPILL_FILE, filesOf(aside, shard));
    for (Stretch proposal : log.proposals(shard)) {
      byte[] entry = read(disk, proposal);
      states.apply(entry);
      if (JobRecords.anyIn(entry)) {
        long from = proposal.from() + EntryBuilder.RECORDS_AT;
        long to = proposal.from() + EntryBuilder.recordsEnd(entry);
        unread.add(new Part(Source.LOG_ENTRY, new Stretch(proposal.file(), from, to)));
      }
    }
    log.damaged().forEach(stretch -> unread.add(new Part(Source.DAMAGED_BATCH, stretch)));
  }

  private void addWhole(Source source, List<String> names) throws IOException {
    for (String name : names) {
      try (DiskFile file = disk.open(name)) {
        unread.add(new Part(source, new Stretch(name, 0, file.size())));
      }
    }
  }

  /**
   * The shards that have entries or spill files there, and if the log is gone those of its newest
   * kept segment.
   */
  public static Set<Integer> shardsIn(SetAside aside, OldLog log) throws IOException {
    Set<Integer> shards = new TreeSet<>();
    for (String name : aside.disk().list(spillFolderOf(aside))) {
      if (name.matches("[0-9]{1,9}-[0-9]+")) {
        shards.add(Integer.parseInt(name, 0, name.indexOf('-'), 10));
      }
    }
    List<String> kept = keptSegments(aside);
    if (log.groups().isEmpty() && !kept.isEmpty()) {
      shards.addAll(new OldSegment(aside.disk(), kept.getLast()).groups());
    }
    shards.addAll(log.groups());
    shards.remove(CONTROL_GROUP);
    return shards;
  }

  /** Whether there is no spill file, and a whole log in which no shard added a job. */
  public static boolean holdsNoJob(SetAside aside) throws IOException {
    if (!aside.disk().list(spillFolderOf(aside)).isEmpty()) {
      return false;
    }
    OldLog log = new OldLog(aside.disk(), aside.folder());
    for (int group : log.groups()) {
      for (Stretch proposal : group == CONTROL_GROUP ? List.<Stretch>of() : log.proposals(group)) {
        if (JobRecords.anyIn(read(aside.disk(), proposal))) {
          return false;
        }
      }
    }
    return log.damaged().isEmpty();
  }

  private static byte[] read(Disk disk, Stretch stretch) throws IOException {
    byte[] bytes = new byte[(int) (stretch.to() - stretch.from())];
    try (DiskFile file = disk.open(stretch.file())) {
      file.read(stretch.from(), ByteBuffer.wrap(bytes));
    }
    return bytes;
  }

  /** A shard's spill files there, oldest first. */
  public static List<String> filesOf(SetAside aside, int shard) throws IOException {
    return filesStarting(aside, shard + "-");
  }

  static List<String> keptSegments(SetAside aside) throws IOException {
    return filesStarting(aside, SpillNames.KEPT_PREFIX);
  }

  /** Durably, as their room is used again at once. */
  static void delete(SetAside aside, List<String> spillFiles) throws IOException {
    for (String name : spillFiles) {
      aside.disk().delete(name);
    }
    if (!spillFiles.isEmpty()) {
      aside.disk().syncFolder(spillFolderOf(aside));
    }
  }

  private static List<String> filesStarting(SetAside aside, String prefix) throws IOException {
    return aside.disk().list(spillFolderOf(aside)).stream()
        .filter(name -> name.startsWith(prefix))
        .sorted(Comparator.comparingInt(String::length))
        .map(name -> spillFolderOf(aside) + "/" + name)
        .toList();
  }

  static String spillFolderOf(SetAside aside) {
    return aside.folder() + "/" + SpillNames.FOLDER;
  }

  public boolean hasNext() {
    return !unread.isEmpty();
  }

  /**
   * The jobs of about so many more bytes. Those of earlier calls must be saved by now: the files
   * that they came from are deleted, which makes room for these.
   */
  public List<JobView> next(int bytes) throws IOException {
    for (String name : readSegments) {
      segments.doneWith(name);
    }
    readSegments.clear();
    delete(aside, readFiles);
    readFiles.clear();

    List<JobView> jobs = new ArrayList<>();
    for (long left = bytes; left > 0 && hasNext(); ) {
      Part part = unread.remove();
      if (part.source() == Source.KEPT_SEGMENT) {
        unfold(part.stretch());
        continue;
      }
      Stretch rest;
      try (DiskFile file = disk.open(part.stretch().file())) {
        rest =
            RecordScan.next(
                file,
                part.stretch(),
                (int) left,
                (sequence, job) -> {
                  JobKey key = new JobKey(JobKey.hashOf(job.id()), sequence);
                  Status status =
                      isTakenFrom(part.source(), key) ? states.take(sequence, job) : null;
                  if (status != null) {
                    jobs.add(status.viewOf(key, job));
                  }
                });
      }
      left -= rest.from() - part.stretch().from();
      if (rest.from() < rest.to()) {
        unread.addFirst(new Part(part.source(), rest));
      } else if (part.source() == Source.SPILL_FILE) {
        readFiles.add(rest.file());
      } else if (part.source() == Source.END_OF_KEPT_SEGMENT) {
        readSegments.add(rest.file());
      }
    }
    return jobs;
  }

  /** Puts a kept segment's parts next in line. */
  private void unfold(Stretch whole) throws IOException {
    OldSegment segment = new OldSegment(disk, whole.file());
    unread.addFirst(new Part(Source.END_OF_KEPT_SEGMENT, new Stretch(whole.file(), 0, 0)));
    segment
        .damaged()
        .forEach(stretch -> unread.addFirst(new Part(Source.DAMAGED_KEPT_BATCH, stretch)));
    for (Stretch proposal : segment.proposals(shard).reversed()) {
      unread.addFirst(new Part(Source.KEPT_ENTRY, proposal));
    }
  }

  private boolean isTakenFrom(Source source, JobKey key) {
    return switch (source) {
      case KEPT_SEGMENT, END_OF_KEPT_SEGMENT -> false;
      case KEPT_ENTRY -> !states.isInLog(key.sequence()) && states.mayBeKept(key.sequence());
      case DAMAGED_KEPT_BATCH -> ownsHash.test(key.hash()) && isTakenFrom(Source.KEPT_ENTRY, key);
      case SPILL_FILE -> !states.isInLog(key.sequence());
      case LOG_ENTRY -> true;
      case DAMAGED_BATCH -> ownsHash.test(key.hash());
    };
  }
}
