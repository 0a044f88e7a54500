package io.tidewater.consensus;

/** Another process has taken over as this node, so this one must stop. */
public final class ReplacedException extends RuntimeException {
  public ReplacedException(int node) {
    super(
        ("node %d has been replaced: its peers have admitted a later process with the same ID."
                + " This one stops, and leaves its data directory as it is")
            .formatted(node));
  }
}
