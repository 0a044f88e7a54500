package io.tidewater.log.salvage;

import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.mirror.StagedDeltas;
import io.tidewater.log.store.PastTicks;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.tables.ShardTables;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a set-aside log and index can still tell of how one shard's jobs stood. Either may be
 * damaged or behind, so a job counts as finished only if one of them says so. A read that merely
 * fails is thrown. Blocking.
 */
final class OldStates {
  private static final Logger LOG = LoggerFactory.getLogger(OldStates.class);
  private static final String ERROR_LOST = "salvaged: its last error could not be read";
  private static final String IN_DOUBT =
      "salvaged: this may be only the remembered ID of a job that had finished";

  private static final String UNPROVEN =
      "salvaged: this was found beside damage, and may be only part of another job's payload";

  private static final String REPLACED =
      "salvaged: this payload had been replaced by one that could not be read";
  private static final String LONE_EDIT =
      "salvaged: this is an edit, which a later one may have replaced, or whose job may have ended";

  private final Authenticity authenticity = new Authenticity();
  private final ShardTables tables = ShardTables.ofOldFiles();
  private final @Nullable ShardIndex index;
  private final Topology topology;
  private final TreeMap<Long, SpillFile> filesByFirst = new TreeMap<>();
  private final Roaring64Bitmap addedInLog = new Roaring64Bitmap();
  private final Roaring64Bitmap finishedInLog = new Roaring64Bitmap();
  private final Map<Long, JobRef> changedInLog = new HashMap<>();
  private final Roaring64Bitmap takenPayloads = new Roaring64Bitmap();
  private @Nullable Map<Long, Status> statusesByPayload;

  /** The index is known to list every unfinished job below this number. */
  private long listedBelow;

  private Rows.@Nullable Shard shardRow;
  private boolean knowsPlaces;
  private Changes.@Nullable Range loggedRange;
  private @Nullable Long notedLastHash;

  OldStates(@Nullable Index oldIndex, int shard, Topology topology) throws IOException {
    this.topology = topology;
    index = oldIndex == null ? null : new ShardIndex(oldIndex, shard);
    try {
      if (index != null) {
        index.forEachFile(row -> filesByFirst.put(row.first(), new SpillFile(row, 0)));
        shardRow = index.readShard();
        if (shardRow != null && shardRow.range() != null) {
          authenticity.know(shardRow.range().seal());
        }
        if (shardRow != null && shardRow.notes() != null) {
          shardRow.notes().forEach(note -> tables.apply(note, 0));
        }
        long fileSum = filesByFirst.values().stream().mapToLong(file -> file.id()).sum();
        listedBelow =
            shardRow != null && Objects.equals(shardRow.fileSum(), fileSum)
                ? shardRow.coldBelow()
                : 0;
        index.slots().recover(filesByFirst.values());
        knowsPlaces = true;
      }
    } catch (DamagedIndexException e) {
      LOG.warn("Finished jobs of shard {} may run again: {}", shard, e.getMessage());
    }
  }

  /** Takes the log's entries in order. */
  void apply(byte[] entry) {
    int end = EntryBuilder.recordsEnd(entry);
    for (int at = EntryBuilder.RECORDS_AT; at < end; at += JobRecords.lengthAt(entry, at)) {
      addedInLog.addLong(JobRecords.sequenceAt(entry, at));
      authenticity.know(JobRecords.sealAt(entry, at));
    }
    Changes changes = LogEntry.of(entry).changes();
    if (changes.range() != null) {
      loggedRange = changes.range();
      authenticity.know(loggedRange.seal());
    }
    for (Note note : changes.allNotes()) {
      tables.apply(note, 0);
      if (note instanceof Note.RangeEnd(long lastHash)) {
        notedLastHash = lastHash;
      }
    }
    changes.statuses().forEach(job -> changedInLog.put(job.sequence(), job));
    for (long sequence : changes.finished()) {
      finishedInLog.addLong(sequence);
      changedInLog.remove(sequence);
    }
  }

  /** Its tables' rows, as the log left them. */
  List<Note> rows() {
    return tables.rows();
  }

  /** The last that the replica had. */
  Changes.@Nullable Range range() {
    Changes.Range indexed = shardRow == null ? null : shardRow.range();
    // A catch-up can take the index past the log, and a range only ever shrinks.
    return loggedRange == null || (indexed != null && indexed.lastHash() < loggedRange.lastHash())
        ? indexed
        : loggedRange;
  }

  /** No job up to this hash was removed as a stray. Null if any may have been. */
  @Nullable Long lastOwnHash() {
    Changes.Range range = range();
    return range == null ? notedLastHash : Long.valueOf(range.lastHash());
  }

  /** Whether the index has all that comes before a log which starts after this index. */
  boolean listsEveryJob(long logBase) {
    return logBase == 0
        || (knowsPlaces
            && shardRow != null
            && listedBelow > 0
            && shardRow.checkpoint().index() >= logBase);
  }

  /** If so, the index may have heard of a finish and not of the record that came with it. */
  boolean mayBeAheadOfLog() {
    return shardRow == null || shardRow.lead() != null;
  }

  /** Does not block. */
  boolean hasFinished(long sequence) {
    SpillFile file = fileCovering(sequence);
    return finishedInLog.contains(sequence)
        || (file != null ? !file.live().contains(file.bit(sequence)) : sequence < listedBelow);
  }

  /** The jobs that had gone while they ran, and so still had their records. */
  Roaring64Bitmap ending() {
    Roaring64Bitmap found = new Roaring64Bitmap();
    for (SpillFile file : filesByFirst.values()) {
      for (int bit : RoaringBitmap.and(file.withStatus(), file.remembered())) {
        Rows.Stored row = statusRowOf(file.first() + bit);
        if (row != null && row.status() != null && row.status().kind() == Status.Kind.ENDING) {
          found.addLong(file.first() + bit);
        }
      }
    }
    changedInLog.values().stream()
        .filter(JobRef::isEnding)
        .map(JobRef::sequence)
        .forEach(found::addLong);
    return found;
  }

  Authenticity authenticity() {
    return authenticity;
  }

  /**
   * Every entry that makes a tick notes them all, so the last one in the log tells everything. Null
   * if the log has none, and the index does not reach the log's start.
   */
  @Nullable PastTicks notedTicks(long logBase) {
    return loggedRange != null || (shardRow != null && shardRow.checkpoint().index() >= logBase)
        ? indexedTicks().with(ticksIn(loggedRange))
        : null;
  }

  PastTicks indexedTicks() {
    return ticksIn(shardRow == null ? null : shardRow.range());
  }

  private static PastTicks ticksIn(Changes.@Nullable Range range) {
    return new PastTicks(
        range == null || range.ticked() == null ? Map.of() : range.ticked().lastMillis(), 0);
  }

  /** Like {@link #take}, for a record that may be only part of a payload. */
  @Nullable Status takeUnproven(RecordScan.Found record) {
    long sequence = record.sequence();
    if (isInLog(sequence) || statusOf(record) == null) {
      return null;
    }
    Rows.Stored place = placeOf(sequence);
    if (place == null) {
      return letter(record.job(), UNPROVEN);
    }
    return place.slot().offset() == record.position() && place.slot().hash() == record.hash()
        ? take(record)
        : null;
  }

  Rows.@Nullable Stored placeOf(long sequence) {
    try {
      List<Rows.Stored> rows =
          index != null && knowsPlaces ? index.slots().locate(new long[] {sequence}) : List.of();
      return rows.isEmpty() ? null : rows.getFirst();
    } catch (DamagedIndexException _) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isInLog(long sequence) {
    return addedInLog.contains(sequence);
  }

  /** A kept segment also has jobs that were since copied, and of spills that have emptied. */
  boolean mayBeKept(long sequence) {
    SpillFile file = fileCovering(sequence);
    return file == null ? sequence >= listedBelow : file.kept() != null;
  }

  private @Nullable SpillFile fileCovering(long sequence) {
    Map.Entry<Long, SpillFile> before = filesByFirst.floorEntry(sequence);
    return before == null || sequence > before.getValue().last() ? null : before.getValue();
  }

  /**
   * The status with which to bring a record back, or null to leave it out. A later payload takes
   * its job's, since the two may be met in either order.
   */
  @Nullable Status take(RecordScan.Found record) {
    Status status = statusOf(record);
    if (status == null || status.isOnlyForBackups() || StagedDeltas.isHolder(record.job())) {
      return null;
    }
    Long version = status.versionSequence();
    boolean isNoJob = status.isNoJob() && !status.owes();
    if ((isNoJob && (status.state() instanceof Ending || !status.facts().blocks().isEmpty()))
        || (version != null && takenPayloads.contains(version))) {
      return null;
    }
    if (!(status.state() instanceof LaterPayload)) {
      return status;
    }
    takenPayloads.addLong(record.sequence());
    Status ofJob = statusesByPayload().get(record.sequence());
    return ofJob != null ? ofJob : letterForChoice(record.job(), LONE_EDIT);
  }

  /** The status of each job that names a later payload, by that payload's number. */
  private Map<Long, Status> statusesByPayload() {
    if (statusesByPayload == null) {
      Map<Long, Status> found = new HashMap<>();
      for (SpillFile file : filesByFirst.values()) {
        RoaringBitmap.andNot(file.withStatus(), file.remembered()).stream()
            .mapToObj(bit -> statusRowOf(file.first() + bit))
            .filter(Objects::nonNull)
            .forEach(row -> notePayload(found, row.status()));
      }
      changedInLog.values().forEach(job -> notePayload(found, job.status()));
      statusesByPayload = found;
    }
    return statusesByPayload;
  }

  private static void notePayload(Map<Long, Status> byPayload, @Nullable Status status) {
    if (status != null && status.versionSequence() != null) {
      byPayload.put(status.versionSequence(), status);
    }
  }

  /** Null if the job had finished. */
  private @Nullable Status statusOf(RecordScan.Found record) {
    long sequence = record.sequence();
    Job job = record.job();
    SpillFile file = fileCovering(sequence);
    int bit = file == null ? 0 : file.bit(sequence);
    if (hasFinished(sequence)) {
      return null;
    }

    JobRef changed = changedInLog.get(sequence);
    if (changed != null && changed.hash() == JobKey.hashOf(job.id())) {
      return changed.status();
    }
    Rows.Stored stored =
        file == null || file.withStatus().contains(bit) ? statusRowOf(sequence) : null;
    if (stored != null && stored.status() != null) {
      return stored.status();
    }

    if (job.version() != null) {
      return Status.of(new LaterPayload());
    }
    if (file != null && file.remembered().contains(bit)) {
      return null;
    }
    if (file != null && file.dead().contains(bit)) {
      return letter(job, ERROR_LOST);
    }
    return file == null && !isInLog(sequence) ? statusByRecord(record) : Status.of(Waiting.of(job));
  }

  private @Nullable Status statusByRecord(RecordScan.Found record) {
    Job job = record.job();
    return switch (record.kind()) {
      case JOB -> Status.of(Waiting.of(job));
      case BLANK -> letter(job, IN_DOUBT);
      case OF_REMOVAL -> null;
      case OF_COMPLETION -> {
        // It completed no earlier. An ID that was held for too long would swallow a new job.
        Long millis = topology.policyOf(job.queue(), job.type()).rememberMillis();
        long until = job.dueAtMillis() + Objects.requireNonNullElse(millis, 0L);
        yield Status.of(new Remembered(until, Remembered.After.UNKNOWN), job);
      }
    };
  }

  static Status replacedLetter(Job job) {
    return letterForChoice(job, REPLACED);
  }

  /** A bulk redrive skips it. It can be run by its key, as no newer payload may be left. */
  private static Status letterForChoice(Job job, String error) {
    return Status.of(salvaged(job, error).followedBy(Sequel.ANOTHER_JOB));
  }

  private static Status letter(Job job, String error) {
    return Status.of(salvaged(job, error));
  }

  private static Dead salvaged(Job job, String error) {
    return Dead.of(Waiting.of(job), Cause.SALVAGED, error, job.enqueuedAtMillis());
  }

  private Rows.@Nullable Stored statusRowOf(long sequence) {
    try {
      return index == null ? null : index.readStatus(sequence);
    } catch (DamagedIndexException _) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
