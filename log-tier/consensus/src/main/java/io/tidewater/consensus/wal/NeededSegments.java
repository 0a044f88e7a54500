package io.tidewater.consensus.wal;

import io.tidewater.consensus.state.HardState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates where recovery can begin, from the state records that open each segment. Segments that
 * hold only checkpointed entries could have been reused at any time, so nothing depends on them.
 */
final class NeededSegments {
  private static final int OPENING_BYTES_MAX = 64 << 10;

  /** This share of the log is read beyond need, for followers that are a little behind. */
  private static final int MARGIN_PARTS = 16;

  private record Opening(long lastIndex, long checkpointed) {}

  private NeededSegments() {}

  /** How many of the segments, which are oldest first, need not be read. Blocking. */
  static int countSkippable(List<Segment> segments) throws IOException {
    if (segments.isEmpty()) {
      return 0;
    }
    Map<Integer, Opening> latest = openingOf(segments.getLast());
    int first = segments.size() - 1;
    while (first > 0 && followsUncheckpointed(openingOf(segments.get(first)), latest)) {
      first--;
    }
    return Math.max(0, first - Math.ceilDiv(segments.size(), MARGIN_PARTS));
  }

  private static boolean followsUncheckpointed(
      Map<Integer, Opening> opening, Map<Integer, Opening> latest) {
    return opening.isEmpty()
        || latest.entrySet().stream()
            .anyMatch(group -> {
              Opening then = opening.get(group.getKey());
              return then != null && then.lastIndex > group.getValue().checkpointed;
            });
  }

  private static Map<Integer, Opening> openingOf(Segment segment) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(OPENING_BYTES_MAX);
    segment.file().readForGood(BatchHeader.BYTES, bytes);
    bytes.flip();
    Map<Integer, Opening> groups = new HashMap<>();
    for (int offset = 0, size;
        (size = WalRecord.verifiedBytes(bytes, offset)) > 0;
        offset += size) {
      WalRecord record = WalRecord.outline(bytes, offset);
      if (record != null && record.type() == WalRecord.Type.STATE) {
        long checkpointed = HardState.Saved.CODEC.decode(record.data()).checkpointed();
        groups.putIfAbsent(record.group(), new Opening(record.index(), checkpointed));
      }
    }
    return groups;
  }
}
