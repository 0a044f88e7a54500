package io.tidewater.protocol.batch;

/** How many of a batch's parts have ended in each way. {@code parts} may be {@link Awaits#OPEN}. */
public record Progress(int parts, int completed, int dead, int cancelled) {
  public static Progress none(int parts) {
    return new Progress(parts, 0, 0, 0);
  }

  public boolean isOpen() {
    return parts == Awaits.OPEN;
  }

  public int failed() {
    return dead + cancelled;
  }

  public boolean hasEnded() {
    return completed + failed() == parts;
  }

  public Progress plus(Progress other) {
    return new Progress(
        parts, completed + other.completed, dead + other.dead, cancelled + other.cancelled);
  }
}
