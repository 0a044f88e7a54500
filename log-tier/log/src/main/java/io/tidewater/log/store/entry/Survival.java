package io.tidewater.log.store.entry;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some jobs from one epoch of a shard's history, each of which has been at the shard that keeps
 * this record, or had finished before. One that is not there now must not be salvaged.
 *
 * @param term if not null, the numbers mean these jobs only in a log that ends in this term
 * @param except numbers that it says nothing of
 * @param keptBelow the keeper's next number as it logged this
 */
public record Survival(
    int shard,
    long epoch,
    @Nullable Long term,
    long sequencesBelow,
    List<Long> except,
    long lastHash,
    long keptBelow) {
  /** Of a keeper that goes on with the shard's own numbers. */
  public static Survival ofAll(int shard, long epoch, long sequencesBelow, long lastHash) {
    return new Survival(shard, epoch, null, sequencesBelow, List.of(), lastHash, sequencesBelow);
  }

  /**
   * Of the copies that a split's child took. It stands under the negative of the child's ID, and
   * follows the record of the parent's history, if the child knows that.
   */
  public static Survival ofImport(int child, long sequencesBelow, long lastHash) {
    return ofAll(-child, 0, sequencesBelow, lastHash);
  }

  public boolean isImportOf(int child) {
    return shard == -child;
  }

  public Survival keptBelow(long next) {
    return new Survival(shard, epoch, term, sequencesBelow, except, lastHash, next);
  }
}
