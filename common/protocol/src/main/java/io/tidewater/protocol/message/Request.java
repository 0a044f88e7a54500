package io.tidewater.protocol.message;

/** A client's message that gets exactly one {@link Reply} while its connection lasts. */
public interface Request extends Message {
  long requestId();
}
