package io.tidewater.log.salvage;

import static io.tidewater.platform.SetAside.CONTROL_GROUP;

import io.tidewater.consensus.wal.OldLog;
import io.tidewater.consensus.wal.OldLog.Stretch;
import io.tidewater.consensus.wal.OldSegment;
import io.tidewater.log.store.PastTicks;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.finished.KeptCount;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's jobs out of set-aside files. Each record that may be of an unfinished job comes
 * as a salvaged dead letter, since the files cannot prove that it should run. Blocking.
 */
final class OldJobs {
  private static final int LISTING_BYTES = 2 << 20;

  /** A tick that was due this long before a job was added had been made by then. */
  private static final long TICK_LAG_MILLIS = 1_000;

  private enum Source {
    KEPT_SEGMENT,
    KEPT_ENTRY,
    DAMAGED_KEPT_BATCH,
    END_OF_KEPT_SEGMENT,
    SPILL_FILE,
    LOG_ENTRY,
    DAMAGED_BATCH
  }

  private record Part(Source source, RecordScan scan) {
    Part(Source source, Stretch stretch, boolean framed) {
      this(source, new RecordScan(stretch, framed));
    }
  }

  /** Where the record of a job with an order key lies. */
  private record Spot(long sequence, Source source, String file, long position, boolean framed) {}

  /**
   * Hears of each kept segment whose jobs of this shard are saved. Other shards may still need it.
   */
  interface SegmentListener {
    void doneWith(String name) throws IOException;
  }

  private final Disk disk;
  private final int shard;
  private final OldLog log;
  private final SegmentListener segments;
  private final List<String> readSegments = new ArrayList<>();
  private final SetAside aside;
  private final OldSpills spills;
  private final LongPredicate ownsHash;
  private final OldStates states;
  private final PastTicks pastTicks;
  private KeptCount finished;
  private final ArrayDeque<Part> unread = new ArrayDeque<>();

  /** These go last, as a debt that comes before its final job is dropped. */
  private final ArrayDeque<Note> unreadRows;

  private final Set<String> files = new HashSet<>();
  private final List<String> readFiles = new ArrayList<>();

  /** Files are grouped by type, and jobs join their keys' lines as they arrive. */
  private final InOrder<Spot> ordered = new InOrder<>(Spot::sequence);

  /** The highest number of such a job in the parts that have been read, or 0. */
  private long lastOrdered;

  /** {@code ownsHash} picks the shard's jobs out of damaged batches, which name no shard. */
  OldJobs(
      SetAside aside,
      OldLog log,
      @Nullable Index index,
      int shard,
      Topology topology,
      LongPredicate ownsHash,
      SegmentListener segments)
      throws IOException {
    this.log = log;
    disk = aside.disk();
    this.aside = aside;
    states = new OldStates(index, shard, topology);
    spills = new OldSpills(aside);
    this.segments = segments;
    this.shard = shard;
    addWhole(Source.KEPT_SEGMENT, spills.keptSegments(), 0);
    addWhole(Source.SPILL_FILE, spills.filesOf(shard), SpillFile.HEADER_BYTES);
    finished = KeptCount.in(aside, shard);
    for (Stretch proposal : log.proposals(shard)) {
      byte[] entry = read(aside, proposal);
      states.apply(entry);
      finished = finished.with(entry);
      if (JobRecords.anyIn(entry)) {
        long from = proposal.from() + EntryBuilder.RECORDS_AT;
        long to = proposal.from() + EntryBuilder.recordsEnd(entry);
        unread.add(new Part(Source.LOG_ENTRY, new Stretch(proposal.file(), from, to), true));
      }
    }
    for (Stretch proposal : log.damagedProposals()) {
      unread.add(recordsOf(Source.DAMAGED_BATCH, proposal));
    }
    log.damaged().forEach(stretch -> unread.add(new Part(Source.DAMAGED_BATCH, stretch, false)));
    if (lacksFirstEntries(log, index, shard)) {
      log.headless().forEach(stretch -> unread.add(new Part(Source.DAMAGED_BATCH, stretch, false)));
    }
    unreadRows = new ArrayDeque<>(states.rows());
    PastTicks noted = states.notedTicks(log.base(shard));
    boolean hasSchedules = !topology.map().defined().schedules().isEmpty();
    pastTicks = noted != null ? noted : hasSchedules ? ticksBeforeLastJob() : PastTicks.UNKNOWN;
    // A split may have taken hashes since.
    Changes.Range range = states.range();
    this.ownsHash = range == null ? ownsHash : ownsHash.or(range::contains);
  }

  Opening opening() {
    return Opening.of(states.range(), states.listsEveryJob(log.wholeAfter(shard)));
  }

  /** Whether the index shows that the log starts too late. */
  static boolean lacksFirstEntries(OldLog log, @Nullable Index index, int shard)
      throws IOException {
    try {
      Rows.Shard row = index == null ? null : new ShardIndex(index, shard).readShard();
      return index != null
          && (row == null ? 0 : row.checkpoint().index()) < log.neededCheckpoint(shard);
    } catch (DamagedIndexException _) {
      return false;
    }
  }

  long finishedCount() {
    return finished.records();
  }

  PastTicks pastTicks() {
    return pastTicks;
  }

  /** The node was still running when it logged its last job, whichever shard that was for. */
  private PastTicks ticksBeforeLastJob() throws IOException {
    long lastMillis = 0;
    for (int group : log.groups()) {
      for (Stretch proposal : group == CONTROL_GROUP ? List.<Stretch>of() : log.proposals(group)) {
        lastMillis = Math.max(lastMillis, lastEnqueuedAtMillis(read(aside, proposal)));
      }
    }
    return lastMillis == 0
        ? PastTicks.UNKNOWN
        : new PastTicks(states.indexedTicks().lastMillis(), lastMillis - TICK_LAG_MILLIS);
  }

  private static long lastEnqueuedAtMillis(byte[] entry) {
    long millis = 0;
    int end = EntryBuilder.recordsEnd(entry);
    for (int at = EntryBuilder.RECORDS_AT; at < end; at += JobRecords.lengthAt(entry, at)) {
      millis = Math.max(millis, JobRecords.headAt(entry, at).enqueuedAtMillis());
    }
    return millis;
  }

  /** Leaves out the entry's changes, whose errors are text that a worker chose. */
  private Part recordsOf(Source source, Stretch proposal) throws IOException {
    byte[] start = aside.read(proposal.file(), proposal.from(), EntryBuilder.RECORDS_AT).array();
    long from = proposal.from() + EntryBuilder.RECORDS_AT;
    long to = Math.min(proposal.to(), proposal.from() + EntryBuilder.recordsEnd(start));
    return new Part(source, new Stretch(proposal.file(), from, Math.max(from, to)), true);
  }

  private void addWhole(Source source, List<String> names, int from) throws IOException {
    files.addAll(names);
    for (String name : names) {
      try (DiskFile file = disk.open(name)) {
        Part part = new Part(source, new Stretch(name, from, Math.max(from, file.size())), true);
        unread.add(part);
        if (source == Source.SPILL_FILE) {
          states.authenticity().accept(part.scan().firstSeal(aside));
        }
      }
    }
  }

  /**
   * The shards that have entries or spill files there, and if the log is gone those of its newest
   * kept segment.
   */
  static Set<Integer> shardsIn(SetAside aside, OldLog log) throws IOException {
    OldSpills spills = new OldSpills(aside);
    Set<Integer> shards = spills.shards();
    List<String> kept = spills.keptSegments();
    if (log.groups().isEmpty() && !kept.isEmpty()) {
      shards.addAll(new OldSegment(aside.disk(), kept.getLast()).groups());
    }
    shards.addAll(log.groups());
    shards.remove(CONTROL_GROUP);
    return shards;
  }

  /** Whether there is no spill file, and a whole log in which no shard added a job. */
  static boolean holdsNoJob(SetAside aside) throws IOException {
    if (!new OldSpills(aside).isEmpty()) {
      return false;
    }
    OldLog log = new OldLog(aside.disk(), aside.folder());
    for (int group : log.groups()) {
      for (Stretch proposal : group == CONTROL_GROUP ? List.<Stretch>of() : log.proposals(group)) {
        if (JobRecords.anyIn(read(aside, proposal))) {
          return false;
        }
      }
    }
    return log.damaged().isEmpty();
  }

  static byte[] read(SetAside aside, Stretch stretch) throws IOException {
    return aside
        .read(stretch.file(), stretch.from(), (int) (stretch.to() - stretch.from()))
        .array();
  }

  boolean hasNext() {
    return hasJobs() || !unreadRows.isEmpty();
  }

  private boolean hasJobs() {
    return !unread.isEmpty() || ordered.hasAnyThrough(lastOrdered);
  }

  /**
   * The jobs of about so many more bytes. Those of earlier calls must be saved by now: the files
   * that they came from are deleted, which makes room for these.
   */
  List<JobView> next(int bytes, long nowMillis) throws IOException {
    if (!ordered.hasAnyThrough(lastOrdered)) {
      deleteWhatIsRead();
    }
    List<JobView> jobs = new ArrayList<>();
    while (!hasJobs() && jobs.isEmpty() && !unreadRows.isEmpty()) {
      jobs.addAll(unreadRows.remove().asRecords());
    }
    for (long left = bytes; left > 0 && hasJobs(); ) {
      if (ordered.hasAnyThrough(lastOrdered)) {
        Spot spot = ordered.next();
        int length =
            JobRecords.lengthAt(
                aside.read(spot.file(), spot.position(), RecordScan.HEADER_BYTES).array(), 0);
        new RecordScan(
                new Stretch(spot.file(), spot.position(), spot.position() + length), spot.framed())
            .next(aside, 1, record -> take(spot.source(), record, nowMillis).ifPresent(jobs::add));
        left -= length;
        continue;
      }
      boolean hadOrdered = lastOrdered > 0;
      Part part = unread.element();
      Stretch stretch = part.scan().stretch();
      if (part.source() == Source.KEPT_SEGMENT) {
        unread.remove();
        partsOf(stretch.file()).reversed().forEach(unread::addFirst);
        continue;
      }
      RecordScan rest =
          part.scan()
              .next(
                  aside,
                  (int) left,
                  record -> {
                    learnSeal(part.source(), record);
                    if (OrderedId.isOne(record.job().id())) {
                      lastOrdered = Math.max(lastOrdered, record.sequence());
                    } else {
                      take(part.source(), record, nowMillis).ifPresent(jobs::add);
                    }
                  });
      unread.remove();
      if (!hadOrdered && lastOrdered > 0) {
        ordered.add(() -> orderedIn(part));
        for (Part later : unread) {
          ordered.add(() -> orderedIn(later));
        }
      }
      left -= rest.stretch().from() - stretch.from();
      if (!rest.isDone()) {
        unread.addFirst(new Part(part.source(), rest));
      } else if (part.source() == Source.SPILL_FILE) {
        readFiles.add(stretch.file());
      } else if (part.source() == Source.END_OF_KEPT_SEGMENT) {
        readSegments.add(stretch.file());
      }
    }
    return jobs;
  }

  private void deleteWhatIsRead() throws IOException {
    for (String name : readSegments) {
      segments.doneWith(name);
    }
    readSegments.clear();
    spills.delete(readFiles);
    readFiles.clear();
  }

  private List<Spot> orderedIn(Part whole) throws IOException {
    String file = whole.scan().stretch().file();
    List<Spot> spots = new ArrayList<>();
    for (Part part : whole.source() == Source.KEPT_SEGMENT ? partsOf(file) : List.of(whole)) {
      Consumer<RecordScan.Found> note =
          record -> {
            if (OrderedId.isOne(record.job().id())) {
              spots.add(
                  new Spot(
                      record.sequence(), part.source(), file, record.position(), record.framed()));
            }
          };
      for (RecordScan scan = part.scan(); !scan.isDone(); ) {
        scan = scan.next(aside, LISTING_BYTES, note);
      }
    }
    return spots;
  }

  private void learnSeal(Source source, RecordScan.Found record) {
    if (record.framed() && (source == Source.SPILL_FILE || source == Source.KEPT_ENTRY)) {
      states.authenticity().know(record.seal());
    } else if (record.framed()) {
      states.authenticity().accept(record.seal());
    }
  }

  private Optional<JobView> take(Source source, RecordScan.Found record, long nowMillis) {
    JobKey key = new JobKey(record.hash(), record.sequence());
    if (!isTakenFrom(source, key)) {
      return Optional.empty();
    }
    Status status =
        switch (states.authenticity().of(record)) {
          case REAL -> states.take(record);
          case UNKNOWN -> states.takeUnproven(record);
          case FORGED -> null;
        };
    if (status == null) {
      return Optional.empty();
    }
    Long newest = status.versionSequence();
    if (newest != null && newest != record.sequence()) {
      if (canRead(newest)) {
        return Optional.empty();
      }
      status = OldStates.replacedLetter(record.job());
    }
    return Optional.of(JobViews.inDoubt(JobViews.exported(key, record.job(), status), nowMillis));
  }

  private boolean canRead(long sequence) {
    Rows.Stored place = states.placeOf(sequence);
    try {
      return states.isInLog(sequence) || (place != null && isWhole(place));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isWhole(Rows.Stored place) throws IOException {
    String name = aside.folder() + "/" + SpillNames.of(shard, place.file());
    Rows.Slot slot = place.slot();
    return files.contains(name)
        && JobRecords.isIntact(
            aside.read(name, slot.offset(), slot.length()).array(),
            0,
            slot.length(),
            slot.sequence());
  }

  /** Of a kept segment. */
  private List<Part> partsOf(String name) throws IOException {
    OldSegment segment = new OldSegment(disk, name);
    List<Part> parts = new ArrayList<>();
    for (Stretch proposal : segment.proposals(shard)) {
      parts.add(recordsOf(Source.KEPT_ENTRY, proposal));
    }
    for (Stretch proposal : segment.damagedProposals()) {
      parts.add(recordsOf(Source.DAMAGED_KEPT_BATCH, proposal));
    }
    segment
        .damaged()
        .forEach(stretch -> parts.add(new Part(Source.DAMAGED_KEPT_BATCH, stretch, false)));
    parts.add(new Part(Source.END_OF_KEPT_SEGMENT, new Stretch(name, 0, 0), false));
    return parts;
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
