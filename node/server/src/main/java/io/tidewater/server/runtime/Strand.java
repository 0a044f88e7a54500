package io.tidewater.server.runtime;

import io.tidewater.server.node.Side;
import java.util.function.Supplier;

/** One side of a node, and the loop on which alone it may be called. */
public record Strand(NodeLoop loop, Supplier<Side> sides) {
  /** Only on the loop, which starts after the side is made. */
  public Side side() {
    return sides.get();
  }
}
