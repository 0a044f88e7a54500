package io.tidewater.protocol.message;

/**
 * A client's message that gets exactly one {@link Reply} while its connection lasts. Its ID is its
 * first component, so that a node can decline a request that it does not know.
 */
public interface Request extends Message {
  long requestId();
}
