package io.tidewater.protocol;

import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Jobs by key or, with no keys, by name and time. An empty queue or type matches all. The time is
 * that of death for a dead job and of enqueue for any other, from inclusive and to exclusive.
 *
 * @param salvagedFromMillis see {@link #onlySalvaged}. It takes the place of {@code fromMillis},
 *     which then matches nothing: a node of 18101d19 would otherwise take every dead letter
 * @param tenant null matches all
 * @param batch only the parts of this one match; null matches all
 */
public record Selection(
    String queue,
    String type,
    long fromMillis,
    long toMillis,
    List<JobKey> keys,
    @Extension(value = 455, advisory = true) @Nullable Long salvagedFromMillis,
    @Extension(743) @Nullable String tenant,
    @Extension(5615) @Nullable BatchHandle batch) {
  public Selection(String queue, String type, long fromMillis, long toMillis, List<JobKey> keys) {
    this(queue, type, fromMillis, toMillis, keys, null, null, null);
  }

  /** Those of its jobs that are salvaged dead letters. */
  public Selection onlySalvaged() {
    return new Selection(
        queue, type, Long.MAX_VALUE, toMillis, keys, earliestMillis(), tenant, batch);
  }

  /** Those of its jobs that are this tenant's; with null, those of any. */
  public Selection ofTenant(@Nullable String name) {
    return new Selection(queue, type, fromMillis, toMillis, keys, salvagedFromMillis, name, batch);
  }

  /** Those of its jobs that are this batch's parts; with null, all. */
  public Selection ofBatch(@Nullable BatchHandle handle) {
    return new Selection(
        queue, type, fromMillis, toMillis, keys, salvagedFromMillis, tenant, handle);
  }

  public long earliestMillis() {
    return salvagedFromMillis != null ? salvagedFromMillis : fromMillis;
  }

  /** Those of its jobs whose time is earlier than this. */
  public Selection before(long millis) {
    return new Selection(
        queue,
        type,
        fromMillis,
        Math.min(toMillis, millis),
        keys,
        salvagedFromMillis,
        tenant,
        batch);
  }
}
