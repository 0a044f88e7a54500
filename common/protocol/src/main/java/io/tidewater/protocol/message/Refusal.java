package io.tidewater.protocol.message;

import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replies that any request may get. */
public sealed interface Refusal extends Reply {
  /**
   * This node does not serve the request now, and may or may not have carried it out. Send it again
   * to {@code leader}, or to another replica if that is 0.
   *
   * @param awaitedShards present if the request's edit is stored, but not yet in force at these
   */
  @Tag(10)
  record Redirect(
      long requestId,
      int leader,
      long mapVersion,
      @Extension(value = 492, advisory = true) @Nullable List<Integer> awaitedShards)
      implements Refusal {
    public Redirect(long requestId, int leader, long mapVersion) {
      this(requestId, leader, mapVersion, null);
    }
  }

  /** The request was not carried out, and repeating it will not help. */
  @Tag(11)
  record Rejected(long requestId, String code, String message) implements Refusal {}
}
