package io.tidewater.log.store;

import io.tidewater.log.store.HotJobs.Changed;
import io.tidewater.log.store.HotJobs.HotJob;
import io.tidewater.protocol.TypeName;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The oldest hot jobs, as they were when chosen for one spill file. It keeps only what can change
 * about each, so that choosing is brief, and any thread may read it.
 */
final class Spill extends AbstractList<HotJob> {
  static final Spill NONE = new Spill(List.of());

  final List<HotPage> pages = new ArrayList<>();
  final IntArrayList rows = new IntArrayList();
  final List<@Nullable Changed> statuses = new ArrayList<>();

  private final IntArrayList lengths = new IntArrayList();
  private final List<@Nullable TypeName> namesByLane;
  private long bytes;
  private long errorBytes;
  private Rows.@Nullable Kept kept;

  Spill(List<@Nullable TypeName> namesByLane) {
    this.namesByLane = namesByLane;
  }

  void add(HotPage page, int row, @Nullable Changed status) {
    int length = (int) page.get(row, HotPage.LENGTH);
    pages.add(page);
    rows.addInt(row);
    statuses.add(status);
    lengths.addInt(length);
    bytes += length;
    errorBytes += status == null ? 0 : Status.errorBytesOf(status.status());
  }

  long errorBytes() {
    return errorBytes;
  }

  long bytes() {
    return bytes;
  }

  void keepIn(Rows.Kept segments) {
    kept = segments;
  }

  /** Null if the jobs are to be copied. */
  Rows.@Nullable Kept kept() {
    return kept;
  }

  long bytesToCopy() {
    return kept == null ? bytes : 0;
  }

  /** One more than the greatest {@link #hotLaneOf}. */
  int hotLanes() {
    return namesByLane.size();
  }

  int hotLaneOf(int index) {
    return (int) pages.get(index).get(rows.getInt(index), HotPage.LANE);
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public HotJob get(int index) {
    HotPage page = pages.get(index);
    int row = rows.getInt(index);
    TypeName name = Objects.requireNonNull(namesByLane.get(hotLaneOf(index)));
    return HotJob.of(page, row, name, lengths.getInt(index), statuses.get(index));
  }
}
