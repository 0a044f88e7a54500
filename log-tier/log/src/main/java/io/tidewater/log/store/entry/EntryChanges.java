package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBuf;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The {@link Changes} that end a {@link LogEntry}. Each status is encoded by itself, so that a
 * replica need not decode the lease of a job that it knows to have finished.
 */
final class EntryChanges {
  private static final Codec<Changes> CHANGES = Codec.of(Changes.class);
  private static final Codec<JobRef> STATUS = Codec.of(JobRef.class);

  /** Before each status: its length, and its job's number or {@link #ALWAYS_APPLIED}. */
  private static final int STATUS_HEAD_BYTES = Integer.BYTES + Long.BYTES;

  private static final long ALWAYS_APPLIED = 0;

  private final byte[] entry;
  private final int statusesFrom;
  private final int statusesTo;
  private final Changes rest;

  private EntryChanges(byte[] entry, int statusesFrom, int statusesTo) {
    this.entry = entry;
    this.statusesFrom = statusesFrom;
    this.statusesTo = statusesTo;
    rest = CHANGES.decode(entry, statusesTo, entry.length);
  }

  static EntryChanges at(byte[] entry, int at) {
    int from = at + Integer.BYTES;
    return new EntryChanges(entry, from, from + ByteBuffer.wrap(entry).getInt(at));
  }

  /** Below format 7 all of it is encoded together. */
  static EntryChanges inOnePieceAt(byte[] entry, int at) {
    return new EntryChanges(entry, at, at);
  }

  /** Leaves {@link Changes#nextSequence} to the columns, as abridging an entry raises it. */
  static void write(ByteBuf out, Changes changes) {
    int start = out.writerIndex();
    out.writeInt(0);
    for (JobRef job : changes.statuses()) {
      int head = out.writerIndex();
      // A status that names a later payload may go with the end of an earlier one's record.
      boolean standsAlone = job.isLeased() && job.version() == null;
      out.writeInt(0).writeLong(standsAlone ? job.sequence() : ALWAYS_APPLIED);
      STATUS.write(out, job);
      out.setInt(head, out.writerIndex() - head - STATUS_HEAD_BYTES);
    }
    out.setInt(start, out.writerIndex() - start - Integer.BYTES);
    CHANGES.write(out, changes.with(List.of(), 0));
  }

  long[] finished() {
    return rest.finished();
  }

  /** All but the leases of the jobs that do not remain. */
  Changes decode(LongPredicate remains, long nextSequence) {
    ByteBuffer heads = ByteBuffer.wrap(entry);
    List<JobRef> statuses = new ArrayList<>(rest.statuses());
    for (int at = statusesFrom; at < statusesTo; ) {
      int end = at + STATUS_HEAD_BYTES + heads.getInt(at);
      long leased = heads.getLong(at + Integer.BYTES);
      if (leased == ALWAYS_APPLIED || remains.test(leased)) {
        statuses.add(STATUS.decode(entry, at + STATUS_HEAD_BYTES, end));
      }
      at = end;
    }
    return rest.with(statuses, Math.max(rest.nextSequence(), nextSequence));
  }
}
