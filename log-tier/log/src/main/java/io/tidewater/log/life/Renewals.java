package io.tidewater.log.life;

import io.tidewater.protocol.Revision;

/**
 * What the extensions of an open lease have left on record, besides its end.
 *
 * @param begun the job's newest payload may have begun under this lease. The job keeps that when
 *     the lease ends, unless it is given back unseen
 */
public record Renewals(Revision revision, boolean begun) {
  public static final Renewals NONE = new Renewals(Revision.FIRST, false);

  /**
   * A dispatcher shows revisions that it may never get on record. A shard that takes the lease over
   * counts on from here, so that a late extension which names one of those matches nothing.
   */
  private static final long FIRST_REVISION_AT_SHARD = 1L << 40;

  Revision nextRevisionAtShard(long askedMillis) {
    return new Revision(Math.max(revision.number() + 1, FIRST_REVISION_AT_SHARD), askedMillis);
  }

  Renewals notBegun() {
    return new Renewals(revision, false);
  }
}
