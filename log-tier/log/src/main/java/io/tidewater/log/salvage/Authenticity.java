package io.tidewater.log.salvage;

import io.tidewater.log.store.entry.Seals;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells one shard's records from bytes in a payload that look like one. */
final class Authenticity {
  enum Verdict {
    REAL,
    FORGED,
    /** Only in a shard that has records from before it had a seal, or whose seal is lost. */
    UNKNOWN
  }

  private final Set<Long> seals = new HashSet<>();
  private boolean allAreSealed;

  /** A seal that is surely the shard's own. */
  void know(@Nullable Long seal) {
    accept(seal);
    allAreSealed |= seal != null && Seals.isOnEveryRecord(seal);
  }

  /** A seal that no client wrote, but which may be damaged or another shard's. */
  void accept(@Nullable Long seal) {
    if (seal != null && Seals.isWellFormed(seal)) {
      seals.add(seal);
    }
  }

  Verdict of(RecordScan.Found record) {
    if (record.framed() || seals.contains(record.seal())) {
      return Verdict.REAL;
    }
    return allAreSealed ? Verdict.FORGED : Verdict.UNKNOWN;
  }
}
