package io.tidewater.log.life;

import java.util.List;

/**
 * The settings that bear on one job's life. Zero for an expiry, for remembering or for keeping
 * means none.
 *
 * @param retainedUntilMillis when SQS would delete the job, were it a message
 */
public record JobPolicy(
    List<Long> retryMillis,
    long leaseMillis,
    long rememberMillis,
    long expiresInMillis,
    long retainedUntilMillis,
    long keepFinishedMillis) {
  boolean isLast(int attempt) {
    return attempt > retryMillis.size();
  }
}
