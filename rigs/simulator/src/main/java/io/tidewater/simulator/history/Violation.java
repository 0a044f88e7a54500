package io.tidewater.simulator.history;

/** A check failed. */
public final class Violation extends AssertionError {
  private final Check check;

  Violation(Check check, String evidence) {
    super(check + ": " + evidence);
    this.check = check;
  }

  public Check check() {
    return check;
  }
}
