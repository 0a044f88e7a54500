package io.tidewater.consensus.wal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records that can be told apart in a batch that may be damaged. They are never searched for,
 * since a payload can look like one.
 */
final class BatchParts {
  /** Where a record lies in its segment. {@code whole} is null if it is damaged. */
  record Part(@Nullable WalRecord whole, int from, int to) {
    int dataFrom() {
      return Math.min(to, from + WalRecord.HEADER_BYTES);
    }
  }

  private BatchParts() {}

  static List<Part> of(BatchHeader header, ByteBuffer segment) {
    int from = Segment.offsetOf(header.position()) + BatchHeader.BYTES;
    int to = Math.clamp((long) from + header.recordBytes(), from, segment.limit());
    ByteBuffer bytes = segment.slice(0, to);
    List<Part> parts = new ArrayList<>();
    int digest = 0;
    for (int at = from; at < to; at = parts.getLast().to) {
      int length = WalRecord.statedBytes(bytes, at);
      boolean whole = WalRecord.verifiedBytes(bytes, at) > 0;
      parts.add(
          new Part(whole ? WalRecord.outline(bytes, at) : null, at, length > 0 ? at + length : to));
      digest = length > 0 ? BatchHeader.digest(digest, bytes.getInt(at)) : digest;
    }
    // Only the digest shows that a damaged record's length led to the next record.
    for (int i = 0; i < parts.size() && digest != header.digest(); i++) {
      if (parts.get(i).whole == null) {
        parts.set(i, new Part(null, parts.get(i).from, to));
        return parts.subList(0, i + 1);
      }
    }
    return parts;
  }
}
