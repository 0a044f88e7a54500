package io.tidewater.log.life;

import org.jspecify.annotations.Nullable;

/**
 * Which payload a job has now, and the clock of its expiry.
 *
 * @param version the number of the record that has it, if it has replaced the job's own
 * @param expiresInMillis a copy of the record's, so that finding it takes no read
 * @param fellDueAtMillis what its expiry counts from, where the job's due time does not say
 * @param begun a worker has begun it. It may be half done, so it no longer expires
 * @param edits set if a {@code max_delay_ms} bounds its delay
 */
public record Payload(
    @Nullable Long version,
    @Nullable Long expiresInMillis,
    @Nullable Long fellDueAtMillis,
    boolean begun,
    @Nullable Edits edits) {
  public Payload {
    fellDueAtMillis = begun ? null : fellDueAtMillis;
  }

  public Payload(
      @Nullable Long version,
      @Nullable Long expiresInMillis,
      @Nullable Long fellDueAtMillis,
      boolean begun) {
    this(version, expiresInMillis, fellDueAtMillis, begun, null);
  }

  public static Payload first(@Nullable Long expiresInMillis) {
    return new Payload(null, expiresInMillis, null, false);
  }

  public Payload inRecord(long sequence) {
    return new Payload(sequence, expiresInMillis, fellDueAtMillis, begun, edits);
  }

  public Payload expiringFrom(long millis) {
    return new Payload(version, expiresInMillis, millis, begun, edits);
  }

  Payload asBegun() {
    return new Payload(version, expiresInMillis, null, true);
  }

  /** After a run of it. Its expiry counts from when the job is next due. */
  Payload withClockReset() {
    return new Payload(version, expiresInMillis, null, false);
  }

  /** The same where it has not run meanwhile, so that its edits are still bounded. */
  Payload withClockResetUnrun() {
    return new Payload(version, expiresInMillis, null, false, edits);
  }
}
