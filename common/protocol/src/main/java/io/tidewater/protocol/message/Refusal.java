package io.tidewater.protocol.message;

import io.tidewater.protocol.wire.Tag;

/** Replies that any request may get. */
public sealed interface Refusal extends Reply {
  /**
   * This node does not serve the request now, and may or may not have carried it out. Send it again
   * to {@code leader}, or to another replica if that is 0.
   */
  @Tag(10)
  record Redirect(long requestId, int leader, long mapVersion) implements Refusal {}

  /** The request was not carried out, and repeating it will not help. */
  @Tag(11)
  record Rejected(long requestId, String code, String message) implements Refusal {}
}
