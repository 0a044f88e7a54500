package io.tidewater.log.store.entry;

import org.jspecify.annotations.Nullable;

/** What a job's expiry counts from, which a backup or a salvage must carry along. */
public final class ExpiryClock {
  private ExpiryClock() {}

  /** Null if the job cannot expire, or its due time says it all. */
  public static @Nullable Long of(Status status) {
    if (status.awaitsRerun()) {
      return status.rerunFallsDueAtMillis();
    }
    return status.isUnstarted() ? status.fellDueAtMillis() : null;
  }
}
