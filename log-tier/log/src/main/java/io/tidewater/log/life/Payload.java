package io.tidewater.log.life;

import org.jspecify.annotations.Nullable;

/**
 * Which payload a job has now, and the clock of its expiry.
 *
 * @param version the number of the record that has it, if it has replaced the job's own
 * @param expiresInMillis a copy of the record's, so that finding it takes no read
 * @param fellDueAtMillis what its expiry counts from, where the job's due time does not say
 * @param begun a worker has begun it. It may be half done, so it no longer expires
 */
public record Payload(
    @Nullable Long version,
    @Nullable Long expiresInMillis,
    @Nullable Long fellDueAtMillis,
    boolean begun) {
  public Payload {
    fellDueAtMillis = begun ? null : fellDueAtMillis;
  }

  public static Payload first(@Nullable Long expiresInMillis) {
    return new Payload(null, expiresInMillis, null, false);
  }

  public Payload inRecord(long sequence) {
    return new Payload(sequence, expiresInMillis, fellDueAtMillis, begun);
  }

  public Payload expiringFrom(long millis) {
    return new Payload(version, expiresInMillis, millis, begun);
  }

  Payload asBegun() {
    return new Payload(version, expiresInMillis, null, true);
  }

  /** Its expiry counts from when the job is next due. */
  Payload withClockReset() {
    return new Payload(version, expiresInMillis, null, false);
  }
}
