package io.tidewater.protocol.wire;

/** Bytes that are not an encoding of what they were read as. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
