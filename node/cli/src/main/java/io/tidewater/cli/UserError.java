package io.tidewater.cli;

/** A failure whose message alone tells the user what to change. */
public final class UserError extends RuntimeException {
  public UserError(String message) {
    super(message);
  }
}
