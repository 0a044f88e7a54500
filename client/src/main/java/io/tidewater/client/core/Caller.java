package io.tidewater.client.core;

import io.tidewater.protocol.access.FinishedOperation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Someone on whose behalf a change is sent. One that has given up may have made the change by
 * another way and gone on, so a later try could undo what followed.
 */
public interface Caller {
  Caller PATIENT = () -> true;

  /** Likewise, for a step that is no operation of its own, and so leaves no audit line. */
  Caller OF_STEPS =
      new Caller() {
        @Override
        public boolean waits() {
          return true;
        }

        @Override
        public Consumer<FinishedOperation> auditor() {
          return step -> {};
        }
      };

  /** Asked before each try, on the client's thread. Once false, it stays so. */
  boolean waits();

  /** If not, a job whose shard has long had no leader is unknown at once. */
  default boolean waitsForLeaders() {
    return true;
  }

  /**
   * The name under which it would repeat its one sweep elsewhere, if any. Always the same object.
   */
  default @Nullable CallName name() {
    return null;
  }

  /** What takes its finished operations, if it writes its own audit line. Else a node does. */
  default @Nullable Consumer<FinishedOperation> auditor() {
    return null;
  }
}
