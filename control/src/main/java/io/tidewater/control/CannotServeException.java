package io.tidewater.control;

/** The node must stop, for a reason that its operator has to mend. The message says it all. */
public final class CannotServeException extends RuntimeException {
  public CannotServeException(String message) {
    super(message);
  }
}
