package io.tidewater.client;

import io.tidewater.protocol.OrderedId;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The ID of a blocking enqueue, which an interrupted caller may need before the core has made it.
 */
final class JobId {
  private String id;
  private boolean isRevealed;

  /** Empty if it is to be generated. */
  JobId(String given) {
    id = given;
  }

  /** A hook may have changed the job's ID. */
  synchronized void sending(String given) {
    if (!OrderedId.isUnnamed(given) || !isRevealed) {
      id = given;
    }
  }

  /** For a job that has no ID: the one that the caller was told, else a new one. */
  synchronized String choose(Supplier<String> generator) {
    if (!isRevealed) {
      id = generator.get();
    }
    return id;
  }

  synchronized String reveal() {
    if (OrderedId.isUnnamed(id)) {
      id = OrderedId.whole(OrderedId.keyOf(id), UUID.randomUUID().toString());
    }
    isRevealed = true;
    return id;
  }
}
