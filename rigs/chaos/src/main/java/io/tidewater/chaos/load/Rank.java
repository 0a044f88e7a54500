package io.tidewater.chaos.load;

import io.tidewater.protocol.Priority;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What decides a job's turn. */
record Rank(@Nullable String orderKey, @Nullable String tenant, Priority priority) {
  static final Rank NONE = new Rank(null, null, Priority.NORMAL);

  private static final int SMALL_TENANTS = 200;

  /** Half of all jobs are one tenant's, and a quarter have none. */
  static Rank draw(long seed, @Nullable String orderKey) {
    SplittableRandom random = new SplittableRandom(seed);
    String tenant =
        random.nextBoolean()
            ? "big"
            : random.nextBoolean() ? null : "t" + random.nextInt(SMALL_TENANTS);
    Priority priority =
        random.nextBoolean()
            ? Priority.NORMAL
            : random.nextBoolean() ? Priority.HIGH : Priority.LOW;
    return new Rank(orderKey, tenant, priority);
  }

  /** SQS has no tenants or priorities. */
  static Rank ofGroup(@Nullable String group) {
    return new Rank(group, null, Priority.NORMAL);
  }
}
