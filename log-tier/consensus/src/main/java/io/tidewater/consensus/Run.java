package io.tidewater.consensus;

/**
 * One process's time as a node. Peers heed only the run with the highest number that they know.
 *
 * @param process random, and tells two runs of one number apart
 * @param forerunners the low 16 bits of the last four processes that it follows, the latest lowest
 * @param startMillis by its machine's clock, but later than that of every run that it follows
 */
public record Run(int node, long number, long process, long forerunners, long startMillis) {
  private static final int FORERUNNERS = Long.SIZE / Character.SIZE;

  public static Run none(int node) {
    return new Run(node, 0, 0, 0, 0);
  }

  public Run followedBy(long nextProcess, long nextStartMillis) {
    return new Run(
        node,
        number + 1,
        nextProcess,
        (forerunners << Character.SIZE) | (char) process,
        Math.max(nextStartMillis, startMillis + 1));
  }

  /** Whether it took over from that run, and did not merely get a higher number elsewhere. */
  public boolean follows(Run other) {
    long between = number - other.number - 1;
    return between >= 0
        && between < FORERUNNERS
        && (char) (forerunners >>> (between * Character.SIZE)) == (char) other.process;
  }

  /** Too far ahead to name that run. One that began earlier is from a disk that was lost. */
  public boolean mayFollowFromAfar(Run other) {
    return number - other.number > FORERUNNERS && startMillis > other.startMillis;
  }
}
