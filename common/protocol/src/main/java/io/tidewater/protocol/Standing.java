package io.tidewater.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What decides a job's turn within its type. A job with no tenant and the normal priority has none.
 */
public record Standing(@Nullable String tenant, Priority priority) {

  public static @Nullable Standing of(@Nullable String tenant, Priority priority) {
    return tenant == null && priority == Priority.NORMAL ? null : new Standing(tenant, priority);
  }
}
