package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBuf;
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
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A shard's log entry: where its records end, the records, {@link Columns} that list its jobs, and
 * its {@link Changes}. Reading one touches no record until a job's {@link #description} is wanted.
 */
public final class LogEntry {
  /** Set beside the end of the records. An entry of a format below 7 has no columns. */
  static final int HAS_COLUMNS = Integer.MIN_VALUE;

  private static final Codec<Columns> COLUMNS = Codec.of(Columns.class);
  private static final Codec<Changes> CHANGES = Codec.of(Changes.class);

  /**
   * An entry's jobs, in the order of their records.
   *
   * @param lengths of the whole records
   * @param descriptions only if the entry is {@linkplain #cut cut}
   */
  public record Columns(long[] sequences, long[] lengths, List<Description> descriptions) {}

  private final byte[] bytes;
  private final Columns columns;
  private final int[] offsets;
  private final int changesAt;
  private @Nullable Changes changes;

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
    ByteBuffer view = ByteBuffer.wrap(bytes);
    if ((view.getInt(0) & HAS_COLUMNS) == 0) {
      return new LogEntry(bytes, columnsOfRecords(bytes), at);
    }
    int changesAt = at + Integer.BYTES + view.getInt(at);
    return new LogEntry(bytes, COLUMNS.decode(bytes, at + Integer.BYTES, changesAt), changesAt);
  }

  private static Columns columnsOfRecords(byte[] entry) {
    var sequences = new LongArrayList();
    var lengths = new LongArrayList();
    int end = EntryBuilder.recordsEnd(entry);
    for (int at = EntryBuilder.RECORDS_AT; at < end; at += JobRecords.lengthAt(entry, at)) {
      sequences.addLong(JobRecords.sequenceAt(entry, at));
      lengths.addLong(JobRecords.lengthAt(entry, at));
    }
    return new Columns(sequences.toLongArray(), lengths.toLongArray(), List.of());
  }

  /** Ends an entry whose records a heap buffer holds, from {@link EntryBuilder#RECORDS_AT} on. */
  static byte[] finish(ByteBuf out, Columns columns, Changes changes) {
    int recordsEnd = out.writerIndex();
    out.setInt(0, recordsEnd | HAS_COLUMNS).writeInt(0);
    COLUMNS.write(out, columns);
    out.setInt(recordsEnd, out.writerIndex() - recordsEnd - Integer.BYTES);
    CHANGES.write(out, changes);
    return Arrays.copyOf(out.array(), out.writerIndex());
  }

  public byte[] bytes() {
    return bytes;
  }

  public Changes changes() {
    if (changes == null) {
      changes = CHANGES.decode(bytes, changesAt, bytes.length);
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
    LongHashSet restedOn = null;
    for (int job = 0; job < kept.length; job++) {
      boolean isKept = remains.test(sequence(job));
      if (!isKept) {
        restedOn = restedOn != null ? restedOn : recordsRestedOn();
        isKept = restedOn.contains(sequence(job));
      }
      if (isKept) {
        kept[count++] = job;
      }
    }
    return count == kept.length ? kept : Arrays.copyOf(kept, count);
  }

  private LongHashSet recordsRestedOn() {
    LongHashSet sequences = new LongHashSet(0);
    for (JobRef job : changes().statuses()) {
      if (job.isLaterPayload()) {
        sequences.add(job.sequence());
      }
    }
    for (Note note : Objects.requireNonNullElse(changes().notes(), List.<Note>of())) {
      if (note instanceof Note.Successor(long sequence)) {
        sequences.add(sequence);
      }
    }
    return sequences;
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
            withRecords ? List.of() : IntStream.of(kept).mapToObj(this::description).toList());
    return finish(out, listed, changes().usingUp(lastSequence() + 1));
  }

  private static long[] select(long[] column, int[] jobs) {
    long[] selected = new long[jobs.length];
    Arrays.setAll(selected, i -> column[jobs[i]]);
    return selected;
  }
}
