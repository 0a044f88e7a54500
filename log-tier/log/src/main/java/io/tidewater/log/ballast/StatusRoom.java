package io.tidewater.log.ballast;

/**
 * The part of the ballast that holds room for the statuses of jobs. It follows their number in
 * steps, so that a busy node with no backlog writes none.
 */
public final class StatusRoom {
  /** Whoever levels the ballast waits for it, so it grows only so far at a time. */
  private static final int STEPS_AHEAD = 4;

  private final long stepBytes;
  private long wantedBytes;
  private long takenBytes;

  /** {@code heldBytes} is what an earlier life left. */
  public StatusRoom(long stepBytes, long heldBytes) {
    this.stepBytes = stepBytes;
    wantedBytes = Math.max(0, heldBytes);
    takenBytes = wantedBytes;
  }

  public long wantedBytes() {
    return wantedBytes;
  }

  /** What it takes of the quota, which includes what it has yet to give up. */
  public long takenBytes() {
    return takenBytes;
  }

  public void follow(long neededBytes, long allowedBytes, long heldBytes) {
    long wholeSteps = neededBytes / stepBytes * stepBytes;
    if (wholeSteps > wantedBytes) {
      wantedBytes = Math.clamp(heldBytes + STEPS_AHEAD * stepBytes, wantedBytes, wholeSteps);
    } else if (neededBytes < wantedBytes - stepBytes / 2) {
      wantedBytes = wholeSteps;
    }
    wantedBytes = Math.clamp(allowedBytes / stepBytes * stepBytes, 0, wantedBytes);
    takenBytes = Math.max(wantedBytes, Math.min(takenBytes, heldBytes));
  }
}
