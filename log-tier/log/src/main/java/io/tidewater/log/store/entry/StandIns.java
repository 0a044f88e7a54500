package io.tidewater.log.store.entry;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.Lineage;

/** Tells a stand-in's record from a job's, for when its status is lost. */
public final class StandIns {
  /** What a record is. */
  public enum Kind {
    JOB,
    OF_COMPLETION,
    OF_REMOVAL,
    /** A job with no content, or a stand-in that an earlier release left without a lineage. */
    BLANK
  }

  private StandIns() {}

  public static Kind kindOf(Job record) {
    if (record.payload().length > 0) {
      return Kind.JOB;
    }
    Lineage lineage = record.lineage();
    if (Lineage.OF_REMOVAL.equals(lineage)) {
      return Kind.OF_REMOVAL;
    }
    if (record.expiresInMillis() != null
        || record.redrivenFromMillis() != null
        || record.sequence() != null
        || record.standing() != null) {
      return Kind.JOB;
    }
    // An edited job's lineage names its own payload. A tick's job is told by its standing.
    if (lineage != null
        && (lineage.editedAtMillis().isEmpty() || lineage.payload() != record.identity())) {
      return Kind.OF_COMPLETION;
    }
    return record.headers().isEmpty() ? Kind.BLANK : Kind.JOB;
  }
}
