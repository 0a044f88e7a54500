package io.tidewater.protocol;

import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.MalformedException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * One lease of one job. {@code leaseId} is never zero and never repeats: a dispatcher counts up
 * from a random number at each start.
 *
 * @param seal binds the token to its job's queue where access is by token. A node adds it on the
 *     way out and takes it off on the way in, so state machines only ever see zero
 * @param epoch set if the job is under a concurrency or a slow rate, or has an order key. It must
 *     then not start until its lease has been extended once, which puts the lease on record
 * @param version that of the {@link Job} as it was delivered
 * @param cluster tells the issuing cluster from others, whose keys name other jobs. Older releases
 *     and their clients leave it out
 */
public record LeaseToken(
    JobKey key,
    int attempt,
    int dispatcher,
    long leaseId,
    long seal,
    @Extension(80) @Nullable Epoch epoch,
    @Extension(90) @Nullable Long version,
    @Extension(value = 250, advisory = true) @Nullable Integer cluster) {
  private static final Codec<LeaseToken> CODEC = Codec.of(LeaseToken.class);

  /**
   * Set in the ID of a lease that {@link #isVisibilityTimeout}, so that every record of it tells.
   */
  public static final long VISIBILITY_BIT = 1L << 62;

  public LeaseToken(JobKey key, int attempt, int dispatcher, long leaseId) {
    this(key, attempt, dispatcher, leaseId, 0);
  }

  public LeaseToken(JobKey key, int attempt, int dispatcher, long leaseId, long seal) {
    this(key, attempt, dispatcher, leaseId, seal, null, null, null);
  }

  /** As in SQS, such a lease's job returns as soon as it ends, and no attempt is its last. */
  public static boolean isVisibilityTimeout(long leaseId) {
    return (leaseId & VISIBILITY_BIT) != 0;
  }

  /** The epoch in which it was given a slot of a concurrency, if it was. */
  public @Nullable Epoch slotEpoch() {
    return Epoch.NONE.equals(epoch) ? null : epoch;
  }

  public LeaseToken withSeal(long newSeal) {
    return new LeaseToken(key, attempt, dispatcher, leaseId, newSeal, epoch, version, cluster);
  }

  public boolean isForeignTo(ClusterMap map) {
    return cluster != null && cluster != clusterOf(map);
  }

  public boolean isMarkedBy(ClusterMap map) {
    return cluster != null && !isForeignTo(map);
  }

  /** Four bytes on the wire. */
  public static int clusterOf(ClusterMap map) {
    return Long.hashCode(map.clusterId()) >>> 5;
  }

  /** Whether it is this token, as any client may give it back. */
  public boolean matches(LeaseToken given) {
    return equals(given) || withoutCluster().equals(given);
  }

  private LeaseToken withoutCluster() {
    return new LeaseToken(key, attempt, dispatcher, leaseId, seal, epoch, version, null);
  }

  public static LeaseToken parse(String text) {
    try {
      return CODEC.decode(Base64.getUrlDecoder().decode(text));
    } catch (MalformedException | IllegalArgumentException e) {
      throw new IllegalArgumentException("lease is not a token that this cluster issued", e);
    }
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(this));
  }
}
