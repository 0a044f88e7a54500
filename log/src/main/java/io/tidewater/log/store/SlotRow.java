package io.tidewater.log.store;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * An index row of slots of one file, in order of sequence number. Slots have a fixed width, since a
 * reader usually wants only a few of them.
 */
final class SlotRow {
  private static final int SLOT_BYTES = 3 * Long.BYTES + 3 * Integer.BYTES + 1;

  private final ByteBuffer bytes;

  SlotRow(byte[] value) {
    bytes = ByteBuffer.wrap(value);
  }

  static byte[] encode(long file, List<Rows.Slot> slots) {
    ByteBuffer out = ByteBuffer.allocate(Long.BYTES + slots.size() * SLOT_BYTES).putLong(file);
    for (Rows.Slot slot : slots) {
      out.putLong(slot.sequence()).putLong(slot.hash()).putInt(slot.lane()).putInt(slot.offset());
      out.putInt(slot.length()).putLong(slot.enqueuedAtMillis()).put((byte) (slot.plain() ? 1 : 0));
    }
    return out.array();
  }

  int size() {
    return (bytes.capacity() - Long.BYTES) / SLOT_BYTES;
  }

  long sequenceAt(int index) {
    return bytes.getLong(Long.BYTES + index * SLOT_BYTES);
  }

  Rows.Stored get(int index) {
    bytes.position(Long.BYTES + index * SLOT_BYTES);
    Rows.Slot slot =
        new Rows.Slot(
            bytes.getLong(),
            bytes.getLong(),
            bytes.getInt(),
            bytes.getInt(),
            bytes.getInt(),
            bytes.getLong(),
            bytes.get() != 0);
    return new Rows.Stored(slot, bytes.getLong(0), null);
  }

  /** Adds the slots from a sequence number on, until the list has so many. */
  void addTo(List<Rows.Stored> found, long fromSequence, int countMax) {
    for (int i = 0; i < size() && found.size() < countMax; i++) {
      if (sequenceAt(i) >= fromSequence) {
        found.add(get(i));
      }
    }
  }
}
