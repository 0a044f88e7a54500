package io.tidewater.client.core;

import org.jspecify.annotations.Nullable;

/**
 * Someone on whose behalf a change is sent. One that has given up may have made the change by
 * another way and gone on, so a later try could undo what followed.
 */
public interface Caller {
  Caller PATIENT = () -> true;

  /** Asked before each try, on the client's thread. Once false, it stays so. */
  boolean waits();

  /**
   * The name under which it would repeat its one sweep elsewhere, if any. Always the same object.
   */
  default @Nullable CallName name() {
    return null;
  }
}
