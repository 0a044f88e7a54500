package io.tidewater.consensus;

/**
 * A place in a group's log, with all that consensus needs in order to start from there. A machine
 * stores it beside its state and does not look inside {@code membership}.
 */
public record Checkpoint(long index, long term, byte[] membership) {
  public static final Checkpoint NONE = new Checkpoint(0, 0, new byte[0]);
}
