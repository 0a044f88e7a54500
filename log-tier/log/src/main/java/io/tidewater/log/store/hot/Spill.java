package io.tidewater.log.store.hot;

import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.hot.HotJobs.Changed;
import io.tidewater.log.store.hot.HotJobs.HotJob;
import io.tidewater.log.store.index.Rows;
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
public final class Spill extends AbstractList<HotJob> {
  public static final Spill NONE = new Spill(List.of());

  private final List<HotPage> pages = new ArrayList<>();
  private final IntArrayList rows = new IntArrayList();
  private final List<@Nullable Changed> statuses = new ArrayList<>();

  private final IntArrayList lengths = new IntArrayList();
  private final List<@Nullable TypeName> namesByLane;
  private long bytes;
  private long errorBytes;
  private Rows.@Nullable Kept kept;

  Spill(List<@Nullable TypeName> namesByLane) {
    this.namesByLane = namesByLane;
  }

  public List<HotPage> pages() {
    return pages;
  }

  public IntArrayList rows() {
    return rows;
  }

  public List<@Nullable Changed> statuses() {
    return statuses;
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

  public long errorBytes() {
    return errorBytes;
  }

  public long bytes() {
    return bytes;
  }

  public void keepIn(Rows.Kept segments) {
    kept = segments;
  }

  /** Null if the jobs are to be copied. */
  public Rows.@Nullable Kept kept() {
    return kept;
  }

  public long bytesToCopy() {
    return kept == null ? bytes : 0;
  }

  /** One more than the greatest {@link #hotLaneOf}. */
  public int hotLanes() {
    return namesByLane.size();
  }

  public int hotLaneOf(int index) {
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
