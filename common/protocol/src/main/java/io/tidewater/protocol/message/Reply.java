package io.tidewater.protocol.message;

/** The answer to the {@link Request} with the same number on the same connection. */
public interface Reply extends Message {
  long requestId();
}
