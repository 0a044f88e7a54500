package io.tidewater.model.history;

import org.jspecify.annotations.Nullable;

/** A job's tenant and priority, which it keeps for good. */
public record Standing(@Nullable String tenant, String priority) {
  public static final Standing NONE = new Standing(null, "normal");
}
