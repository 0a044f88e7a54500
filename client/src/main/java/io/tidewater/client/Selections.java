package io.tidewater.client;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Selection;
import java.time.Instant;
import java.util.Collection;
import java.util.List;

/** Ways to say which jobs a bulk operation is for. */
public final class Selections {
  private Selections() {}

  public static Selection all() {
    return type("", "");
  }

  public static Selection queue(String queue) {
    return type(queue, "");
  }

  /** An empty queue or type matches all. */
  public static Selection type(String queue, String type) {
    return new Selection(queue, type, 0, Long.MAX_VALUE, List.of());
  }

  /** The parts of the batch with this handle, in every queue. */
  public static Selection batch(String handle) {
    return all().ofBatch(BatchWriter.parse(handle));
  }

  /** Exactly these jobs. No keys select nothing. */
  public static Selection keys(Collection<JobKey> keys) {
    return new Selection("", "", 0, keys.isEmpty() ? 0 : Long.MAX_VALUE, List.copyOf(keys));
  }

  /**
   * Those of a selection that died, or if unfinished were enqueued, from one time until another.
   */
  public static Selection between(Selection selection, Instant from, Instant until) {
    Selection all =
        new Selection(
                selection.queue(),
                selection.type(),
                Math.max(selection.earliestMillis(), from.toEpochMilli()),
                Math.min(selection.toMillis(), until.toEpochMilli()),
                selection.keys())
            .ofTenant(selection.tenant())
            .ofBatch(selection.batch());
    return selection.salvagedFromMillis() == null ? all : all.onlySalvaged();
  }
}
