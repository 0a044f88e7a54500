package io.tidewater.log.store.entry;

import io.tidewater.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's shard holds. Its records below the snapshot's bound are just those of the
 * primary at one moment, and those above are tentative.
 *
 * @param source the log that it copies; null before the first page
 * @param staged the numbers of the records that hold changes which have yet to be applied
 * @param isSnapshotStaged those changes lead to the snapshot, and must be applied whatever happens.
 *     Otherwise they lead to none yet, and may be dropped
 * @param openedAtMillis when a promotion opened the shard; 0 until then
 */
@Tag(6200)
public record Mirrored(
    @Nullable Source source,
    Snapshot snapshot,
    List<Long> staged,
    boolean isSnapshotStaged,
    long openedAtMillis)
    implements Note {
  public static final Mirrored NOTHING = new Mirrored(null, Snapshot.NONE, List.of(), false, 0);

  /** One history of one shard. A split's child has its parent's seal. */
  public record Source(int shard, long epoch, @Nullable Long seal) {}

  /**
   * The primary's shard at one moment.
   *
   * @param index of the source's log; 0 if that is not known
   * @param asOfMillis no later than that moment, by the standby's clock
   * @param isLast the primary was closed by then
   */
  public record Snapshot(long below, long index, long asOfMillis, boolean isLast) {
    public static final Snapshot NONE = new Snapshot(0, 0, 0, false);
  }

  public Mirrored withStaged(List<Long> numbers) {
    return new Mirrored(source, snapshot, List.copyOf(numbers), false, openedAtMillis);
  }

  /** Indexes of the old log mean nothing in another. */
  public Mirrored from(Source other) {
    return other.equals(source)
        ? this
        : new Mirrored(
            other,
            new Snapshot(snapshot.below, 0, snapshot.asOfMillis, snapshot.isLast),
            staged,
            isSnapshotStaged,
            openedAtMillis);
  }

  public Mirrored reaching(Snapshot later) {
    return new Mirrored(source, later, staged, true, openedAtMillis);
  }

  public Mirrored openedAt(long millis) {
    return new Mirrored(source, snapshot, staged, false, millis);
  }
}
