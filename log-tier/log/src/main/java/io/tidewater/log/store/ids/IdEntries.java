package io.tidewater.log.store.ids;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.index.Rows;
import io.tidewater.protocol.wire.Varints;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A run of an {@link IdTable}'s entries. Each has all that it takes to answer a repeat of its ID: a
 * head, a byte that gives the length of the rest, the job's lane, length and enqueue time, and its
 * ID. A lane that is negated has the job's tenant after it. An entry is named by where it starts.
 */
public final class IdEntries {
  /** A longer ID is left out, and compared in its job's record. A UUID with a short prefix fits. */
  private static final int ID_BYTES_MAX = 48;

  private static final int REST_AT = Long.BYTES + 1;
  private static final int VARINT_BYTES_MAX = 5 + Long.BYTES + 5 + 10;

  /** {@code id} is null if the entry leaves it out. */
  public record Described(Rows.Slot slot, @Nullable String id) {}

  private final ByteBuffer bytes;

  IdEntries(byte[] entries, int length) {
    bytes = ByteBuffer.wrap(entries, 0, length);
  }

  /** A job that is to be listed. Its {@code id} is empty where it is not known. */
  public record Listed(String queue, byte[] id) {}

  static IdEntries of(IdTable table, List<Rows.Slot> slots, List<Listed> ids) {
    int bytesMax = 0;
    for (Listed job : ids) {
      bytesMax += REST_AT + VARINT_BYTES_MAX + Math.min(job.id().length, ID_BYTES_MAX);
    }

    ByteBuf out = Unpooled.wrappedBuffer(new byte[bytesMax]).clear();
    for (int i = 0; i < slots.size(); i++) {
      Rows.Slot slot = slots.get(i);
      int restAt = out.writerIndex() + REST_AT;
      Listed job = ids.get(i);
      out.writeLong(
              table.headOf(
                  table.keyOf(job.queue(), ScopedId.ownHashOf(job.id(), slot.hash())),
                  slot.sequence()))
          .writeByte(0);
      Varints.write(out, slot.tenantIfAny() == null ? slot.lane() : -slot.lane());
      if (slot.tenantIfAny() != null) {
        out.writeLong(slot.tenant());
      }
      Varints.write(out, slot.length());
      Varints.write(out, slot.enqueuedAtMillis());
      if (job.id().length <= ID_BYTES_MAX) {
        out.writeBytes(job.id());
      }
      out.setByte(restAt - 1, out.writerIndex() - restAt);
    }
    return new IdEntries(out.array(), out.writerIndex());
  }

  public int end() {
    return bytes.limit();
  }

  public int after(int entry) {
    return entry + REST_AT + bytes.get(entry + Long.BYTES);
  }

  public long headOf(int entry) {
    return bytes.getLong(entry);
  }

  /** The slot says nothing of where the job lies, and its hash is the one that was looked for. */
  public Described describe(int entry, long sequence, long hash) {
    ByteBuf rest = Unpooled.wrappedBuffer(bytes.array()).setIndex(entry + REST_AT, after(entry));
    int lane = (int) Varints.read(rest);
    Long tenant = lane < 0 ? rest.readLong() : null;
    int length = (int) Varints.read(rest);
    return new Described(
        new Rows.Slot(sequence, hash, Math.abs(lane), 0, length, Varints.read(rest), false, tenant),
        rest.isReadable()
            ? new String(
                bytes.array(), rest.readerIndex(), rest.readableBytes(), StandardCharsets.UTF_8)
            : null);
  }

  /** Keeps the entries whose heads pass the test, and gives each a new one. */
  void retain(LongPredicate isKept, LongUnaryOperator newHead) {
    int kept = 0;
    for (int entry = 0, next; entry < end(); entry = next) {
      next = after(entry);
      long head = headOf(entry);
      if (isKept.test(head)) {
        if (kept < entry) {
          System.arraycopy(bytes.array(), entry, bytes.array(), kept, next - entry);
        }
        bytes.putLong(kept, newHead.applyAsLong(head));
        kept += next - entry;
      }
    }
    bytes.limit(kept);
  }

  /** The blob of a slice that has these entries: a directory, a filter, and the buckets. */
  static byte[] toSlice(IdTable table, List<IdEntries> runs) {
    int[] places = new int[table.bucketsPerSlice()];
    long[] filter = new long[table.filterWordsPerSlice()];
    int words = table.filterWords();
    for (IdEntries run : runs) {
      for (int entry = 0, next; entry < run.end(); entry = next) {
        next = run.after(entry);
        long fingerprint = table.fingerprintOf(run.headOf(entry));
        places[table.bucketOf(fingerprint) & (places.length - 1)] += next - entry;
        filter[IdFilter.wordOf(fingerprint, words) % filter.length] |= IdFilter.bitsOf(fingerprint);
      }
    }

    int start = table.entriesAt();
    ByteBuffer slice = ByteBuffer.allocate(start + runs.stream().mapToInt(IdEntries::end).sum());
    for (int bucket = 0; bucket < places.length; bucket++) {
      int end = start + places[bucket];
      places[bucket] = start;
      slice.putInt(end);
      start = end;
    }
    slice.asLongBuffer().put(filter);

    for (IdEntries run : runs) {
      for (int entry = 0, next; entry < run.end(); entry = next) {
        next = run.after(entry);
        int bucket = table.bucketOf(run.headOf(entry)) & (places.length - 1);
        System.arraycopy(run.bytes.array(), entry, slice.array(), places[bucket], next - entry);
        places[bucket] += next - entry;
      }
    }
    return slice.array();
  }
}
