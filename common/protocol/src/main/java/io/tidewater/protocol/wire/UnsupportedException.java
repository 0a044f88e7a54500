package io.tidewater.protocol.wire;

/** Bytes that only a newer program can read: an unknown tag, or an unknown {@link Extension}. */
public final class UnsupportedException extends MalformedException {
  UnsupportedException(String what) {
    super("unknown " + what + ", which needs a newer version of Tidewater");
  }
}
