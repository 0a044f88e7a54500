package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.log.store.entry.JobRecords.Description;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A shard's log entry: where its records end, the records, {@link Columns} that list its jobs, and
 * its {@link Changes}. Reading one touches no record until a job's {@link #description} is wanted.
 */
public final class LogEntry {
  /** Set beside the end of the records. An entry of a format below 7 has no columns. */
  static final int HAS_COLUMNS = Integer.MIN_VALUE;

  private static final Codec<Columns> COLUMNS = Codec.of(Columns.class);

  /**
   * An entry's jobs, in the order of their records.
   *
   * @param lengths of the whole records
   * @param descriptions only if the entry is {@linkplain #cut cut}
   * @param restedOn in order, the records that an older job now rests on
   * @param nextSequence that of its {@link Changes}
   */
  public record Columns(
      long[] sequences,
      long[] lengths,
      List<Description> descriptions,
      long[] restedOn,
      long nextSequence) {
    static Columns of(long[] sequences, long[] lengths, Changes changes) {
      var restedOn = new LongArrayList();
      for (JobRef job : changes.statuses()) {
        if (job.isLaterPayload()) {
          restedOn.addLong(job.sequence());
        }
      }
      for (Note note : Objects.requireNonNullElse(changes.notes(), List.<Note>of())) {
        if (note instanceof Note.Successor(long sequence)) {
          restedOn.addLong(sequence);
        }
      }
      long[] inOrder = restedOn.toLongArray();
      Arrays.sort(inOrder);
      return new Columns(sequences, lengths, List.of(), inOrder, changes.nextSequence());
    }
  }

  private final byte[] bytes;
  private final Columns columns;
  private final int[] offsets;
  private final int changesAt;
  private @Nullable EntryChanges changes;

  private LogEntry(byte[] bytes, Columns columns, int changesAt) {
    this.bytes = bytes;
    this.columns = columns;
    this.changesAt = changesAt;
    offsets = new int[jobs()];
    for (int job = 0, at = EntryBuilder.RECORDS_AT; job < offsets.length; job++) {
      offsets[job] = at;
      at += isCut() ? 0 : length(job);
    }
  }

  public static LogEntry of(byte[] bytes) {
    int at = EntryBuilder.recordsEnd(bytes);
    if (!hasColumns(bytes)) {
      return new LogEntry(bytes, columnsOfRecords(bytes), at);
    }
    int changesAt = at + Integer.BYTES + ByteBuffer.wrap(bytes).getInt(at);
    return new LogEntry(bytes, COLUMNS.decode(bytes, at + Integer.BYTES, changesAt), changesAt);
  }

  private static boolean hasColumns(byte[] entry) {
    return (ByteBuffer.wrap(entry).getInt(0) & HAS_COLUMNS) != 0;
  }

  private static Columns columnsOfRecords(byte[] entry) {
    var sequences = new LongArrayList();
    var lengths = new LongArrayList();
    int end = EntryBuilder.recordsEnd(entry);
    for (int at = EntryBuilder.RECORDS_AT; at < end; at += JobRecords.lengthAt(entry, at)) {
      sequences.addLong(JobRecords.sequenceAt(entry, at));
      lengths.addLong(JobRecords.lengthAt(entry, at));
    }
    Changes changes = EntryChanges.inOnePieceAt(entry, end).decode(_ -> true, 0);
    return Columns.of(sequences.toLongArray(), lengths.toLongArray(), changes);
  }

  /**
   * Goes on with an entry whose records a buffer holds, from {@link EntryBuilder#RECORDS_AT} on.
   */
  static void writeColumns(ByteBuf out, Columns columns) {
    int recordsEnd = out.writerIndex();
    out.setInt(0, recordsEnd | HAS_COLUMNS).writeInt(0);
    COLUMNS.write(out, columns);
    out.setInt(recordsEnd, out.writerIndex() - recordsEnd - Integer.BYTES);
  }

  public byte[] bytes() {
    return bytes;
  }

  public Changes changes() {
    return changesToKeep(_ -> true);
  }

  /** The changes that a replica must apply, given which jobs have not gone since. */
  public Changes changesToKeep(LongPredicate remains) {
    return encodedChanges().decode(remains, columns.nextSequence());
  }

  public long[] finished() {
    return encodedChanges().finished();
  }

  private EntryChanges encodedChanges() {
    if (changes == null) {
      changes =
          hasColumns(bytes)
              ? EntryChanges.at(bytes, changesAt)
              : EntryChanges.inOnePieceAt(bytes, changesAt);
    }
    return changes;
  }

  public int jobs() {
    return columns.sequences().length;
  }

  public long sequence(int job) {
    return columns.sequences()[job];
  }

  /** Or 0 if it has no job. */
  public long lastSequence() {
    return jobs() == 0 ? 0 : sequence(jobs() - 1);
  }

  public int length(int job) {
    return (int) columns.lengths()[job];
  }

  /** Where the job's record starts. In a cut entry, that is where the records would. */
  public int offset(int job) {
    return offsets[job];
  }

  public Description description(int job) {
    return isCut() ? columns.descriptions().get(job) : JobRecords.descriptionAt(bytes, offset(job));
  }

  /** Whether it lists jobs, and lacks their records. */
  public boolean isCut() {
    return !columns.descriptions().isEmpty();
  }

  /**
   * The jobs that a replica must add, given which have not gone since. A record that an older job
   * now rests on is always among them, as the survivor of a loss may lack the entries that follow.
   */
  public int[] jobsToKeep(LongPredicate remains) {
    int[] kept = new int[jobs()];
    int count = 0;
    for (int job = 0; job < kept.length; job++) {
      if (remains.test(sequence(job))
          || Arrays.binarySearch(columns.restedOn(), sequence(job)) >= 0) {
        kept[count++] = job;
      }
    }
    return count == kept.length ? kept : Arrays.copyOf(kept, count);
  }

  /** The entry with only its {@link #jobsToKeep}. The others' numbers stay used. */
  public byte[] abridge(LongPredicate remains) {
    int[] kept = jobsToKeep(remains);
    return kept.length == jobs() ? bytes : withOnly(kept, !isCut());
  }

  /** The {@linkplain #abridge abridged} entry without any record. It still applies. */
  public byte[] cut(LongPredicate remains) {
    return jobs() == 0 ? bytes : withOnly(jobsToKeep(remains), false);
  }

  private byte[] withOnly(int[] kept, boolean withRecords) {
    int recordBytes = withRecords ? IntStream.of(kept).map(this::length).sum() : 0;
    int restBytes = bytes.length - EntryBuilder.recordsEnd(bytes);
    ByteBuf out = Unpooled.buffer(recordBytes + restBytes + 64).writeInt(0);
    if (withRecords) {
      IntStream.of(kept).forEach(job -> out.writeBytes(bytes, offset(job), length(job)));
    }
    Columns listed =
        new Columns(
            select(columns.sequences(), kept),
            select(columns.lengths(), kept),
            withRecords ? List.of() : IntStream.of(kept).mapToObj(this::description).toList(),
            columns.restedOn(),
            Math.max(columns.nextSequence(), lastSequence() + 1));
    writeColumns(out, listed);
    if (hasColumns(bytes)) {
      out.writeBytes(bytes, changesAt, bytes.length - changesAt);
    } else {
      EntryChanges.write(out, changes());
    }
    return ByteBufUtil.getBytes(out);
  }

  private static long[] select(long[] column, int[] jobs) {
    long[] selected = new long[jobs.length];
    Arrays.setAll(selected, i -> column[jobs[i]]);
    return selected;
  }
}
