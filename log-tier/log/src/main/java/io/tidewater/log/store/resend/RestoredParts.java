package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Note.RestoredPart;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Which jobs of a backup's latest parts a shard has had, for a restore that is cut short. */
public final class RestoredParts {
  /** Several times the parts that a restore sends before it records its own progress. */
  private static final int KEPT_MAX = 64;

  private static final int JOBS_PER_PART_MAX = 4_096;

  /** After a split the parent goes on alone, and its span must say nothing of the child's jobs. */
  private record Key(long part, long sender, long lastHash) {}

  private final SequencedMap<Key, RestoredPart> spans = new LinkedHashMap<>();

  void apply(RestoredPart note) {
    spans.merge(keyOf(note), note, RestoredParts::join);
    if (spans.size() > KEPT_MAX) {
      spans.pollFirstEntry();
    }
  }

  private static Key keyOf(RestoredPart note) {
    return new Key(note.part(), note.sender(), note.lastHash());
  }

  /** All that is known of the span to which this note belongs. */
  public RestoredPart spanOf(RestoredPart note) {
    return spans.getOrDefault(keyOf(note), note);
  }

  private static RestoredPart join(RestoredPart one, RestoredPart other) {
    BitSet joined = joinedOf(one);
    joined.or(joinedOf(other));
    return new RestoredPart(
        one.part(),
        one.sender(),
        one.lastHash(),
        Math.min(one.firstSerial(), other.firstSerial()),
        Math.max(one.lastSerial(), other.lastSerial()),
        Math.min(one.sinceMillis(), other.sinceMillis()),
        joined.isEmpty() ? null : joined.toLongArray());
  }

  private static BitSet joinedOf(RestoredPart span) {
    return span.joined() == null ? new BitSet() : BitSet.valueOf(span.joined());
  }

  /** See {@link RestoredPart#joined}. */
  public static long[] bitsOf(long serial) {
    BitSet bits = new BitSet();
    bits.set(Math.floorMod(serial, JOBS_PER_PART_MAX));
    return bits.toLongArray();
  }

  public boolean hasJoined(long part, long serial, long hash) {
    return spansWith(part, serial, hash)
        .anyMatch(span -> joinedOf(span).get(Math.floorMod(serial, JOBS_PER_PART_MAX)));
  }

  /** For each run that has saved this job, a time no later than that. */
  public Stream<Long> timesOf(long part, long serial, long hash) {
    return spansWith(part, serial, hash).map(RestoredPart::sinceMillis);
  }

  private Stream<RestoredPart> spansWith(long part, long serial, long hash) {
    return spans.values().stream()
        .filter(span -> span.part() == part && hash <= span.lastHash())
        .filter(span -> serial >= span.firstSerial() && serial <= span.lastSerial());
  }

  Collection<RestoredPart> all() {
    return spans.values();
  }
}
