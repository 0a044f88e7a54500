package io.tidewater.log.life;

import io.tidewater.protocol.Outcome;

/**
 * What the extensions of an open lease have left on record, besides its end.
 *
 * @param revision only ever rises. See {@link Outcome#replacesRevision}
 * @param begun the job's newest payload may have begun under this lease. The job keeps that when
 *     the lease ends, unless it is given back unseen
 */
public record Renewals(long revision, boolean begun) {
  public static final Renewals NONE = new Renewals(Outcome.FIRST_REVISION, false);

  /**
   * A dispatcher shows revisions that it may never get on record. A shard that takes the lease over
   * counts on from here, so that a late extension which names one of those matches nothing.
   */
  private static final long FIRST_REVISION_AT_SHARD = 1L << 40;

  long nextRevisionAtShard() {
    return Math.max(revision + 1, FIRST_REVISION_AT_SHARD);
  }

  Renewals notBegun() {
    return new Renewals(revision, false);
  }
}
