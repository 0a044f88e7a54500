package io.tidewater.client.core;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Keeps off a link the requests that would break it for every call that shares it. */
final class Sendable {
  private static final Codec<Message> CODEC =
      Codec.ofFamilies(Message.class, Message.CLIENT_FAMILIES);

  private Sendable() {}

  /**
   * What is wrong with it, or null. Jobs, outcomes and demands have cheaper checks of their own.
   */
  static @Nullable String check(Message request) {
    if (!(request instanceof ControlRequest
        || request instanceof ShardRequest.Sweep
        || request instanceof ShardRequest.GetBound
        || request instanceof ShardRequest.Move)) {
      return null;
    }
    try {
      int bytes = CODEC.encode(request).length;
      return bytes < Message.REQUEST_BYTES_MAX
          ? null
          : "a request must be under " + Message.REQUEST_BYTES_MAX + " bytes, got " + bytes;
    } catch (RuntimeException e) {
      return "an argument is null, or cannot be sent: " + e;
    }
  }
}
