package io.tidewater.protocol.wire;

/** Bytes that are not an encoding of what they were read as. */
public sealed class MalformedException extends RuntimeException permits UnsupportedException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
