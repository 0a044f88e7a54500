package io.tidewater.consensus;

/**
 * One process's time as a node. Peers heed only the run with the highest number that they know.
 *
 * @param process random, and tells two runs of one number apart
 * @param forerunners the low 16 bits of the last four processes that it follows, the latest lowest
 */
public record Run(int node, long number, long process, long forerunners) {
  private static final int FORERUNNERS = Long.SIZE / Character.SIZE;

  public static Run none(int node) {
    return new Run(node, 0, 0, 0);
  }

  public Run followedBy(long nextProcess) {
    return new Run(node, number + 1, nextProcess, (forerunners << Character.SIZE) | (char) process);
  }

  /** Whether it took over from that run, and did not merely get a higher number elsewhere. */
  public boolean follows(Run other) {
    long between = number - other.number - 1;
    return between >= 0
        && !isTooFarAheadToName(other)
        && (char) (forerunners >>> (between * Character.SIZE)) == (char) other.process;
  }

  public boolean isTooFarAheadToName(Run other) {
    return number - other.number > FORERUNNERS;
  }
}
