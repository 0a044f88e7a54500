package io.tidewater.log.store;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.TypeName;
import org.jspecify.annotations.Nullable;

/**
 * Follows a store's jobs. A job is resident while memory describes it: hot, or cold with a new
 * status.
 */
public interface StoreListener {
  void added(JobRef job);

  /** The job is now resident. {@code before} is null unless it was so already. */
  void changed(@Nullable JobRef before, JobRef after);

  /** {@code before} is null unless the job was resident. */
  void removed(long sequence, @Nullable JobRef before);

  /** Whether its reads of the lane's plain cold jobs have yet to pass this one's place. */
  default boolean willComeTo(JobRef job) {
    return true;
  }

  /** The job is no longer resident: the index has it. */
  void evicted(JobRef job);

  /**
   * In place of {@link #evicted}: a type's jobs with no status, up to this one, are about to be.
   */
  void spillingPlain(TypeName name, long lastSequence);
}
