package io.tidewater.control;

/** The node must stop, for a reason that its operator has to mend. The message says it all. */
public sealed class CannotServeException extends RuntimeException {
  /** The node has left its cluster as it was told to, so nothing has failed. */
  public static final class Removed extends CannotServeException {
    Removed(int node) {
      super(
          "node "
              + node
              + " was removed from the cluster; to add this machine again,"
              + " start it on an empty data directory with another ID");
    }
  }

  public CannotServeException(String message) {
    super(message);
  }
}
