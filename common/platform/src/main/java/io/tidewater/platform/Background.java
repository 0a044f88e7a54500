package io.tidewater.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Runs whatever may wait for the disk away from the state machines. */
public interface Background {
  /** Work in one pool never waits for work in another. */
  enum Pool {
    /** One task at a time, in order. */
    WAL,
    /** Making the log's next file ready. Tasks may overlap. */
    WAL_FILES,
    /** Short index reads on the path of an enqueue. Tasks may overlap. */
    LOOKUP,
    /** Reads of payloads and index ranges. Tasks may overlap. */
    READ,
    /** The same for jobs that are not late yet, which must not queue behind a backlog's. */
    PROMPT_READ,
    /** Spilling, compaction and scrubbing. Tasks may overlap. */
    MAINTENANCE
  }

  /** Work that touches nothing which the state machines change meanwhile. */
  interface Task<T> {
    T run() throws IOException;
  }

  /**
   * Later calls one of the two consumers on the state-machine thread. An unchecked exception, in
   * the task or in a consumer, stops the node.
   */
  <T> void run(Pool pool, Task<T> task, Consumer<T> done, Consumer<IOException> failed);

  /** Runs the action on the state-machine thread, after the events that are waiting for it. */
  void later(Runnable action);

  /** Asks for another flush sooner than the next tick. It may still come only with that tick. */
  default void flushWithin(long nanos) {}

  /**
   * Whether the node is between two beats. Its clients are read at the next, and a flush follows.
   * What waits for that shares an entry, a sync or a packet with what they bring.
   */
  default boolean isGathering() {
    return false;
  }

  /** The present time between two beats, or 0 while clients are read at once. */
  default long beatNanos() {
    return 0;
  }

  /** The mean length of the round in progress, over the time since the last call. */
  default long takeMeanRoundNanos() {
    return 0;
  }

  /**
   * From 0 to 1: how much of the time since the last call the node's busiest loop has run or waited
   * for a core.
   */
  default double takeBusyShare() {
    return 0;
  }

  /** How long the calling thread has waited for a core, ever. A task may ask too. */
  default long waitedForCoreNanos() {
    return 0;
  }

  /** For work whose failure stops the node. */
  default <T> void run(Pool pool, Task<T> task, Consumer<T> done) {
    run(
        pool,
        task,
        done,
        failure -> {
          throw new UncheckedIOException(failure);
        });
  }
}
