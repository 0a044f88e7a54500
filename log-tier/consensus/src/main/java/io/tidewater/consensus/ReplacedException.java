package io.tidewater.consensus;

/** Another process has taken over as this node, so this one must stop. */
public final class ReplacedException extends RuntimeException {
  public ReplacedException(int node) {
    this(node, "its peers have admitted a later process with the same ID");
  }

  public ReplacedException(int node, String evidence) {
    super(
        "node %d has been replaced: %s. This one stops, and leaves its data directory as it is"
            .formatted(node, evidence));
  }
}
