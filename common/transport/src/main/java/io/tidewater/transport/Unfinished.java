package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The frame inside which a read ended. The socket can put the rest straight into it, which spares
 * large frames a copy. It takes the frame's full size only at the next read, so a sender that is
 * held back costs no more than what it has sent.
 */
final class Unfinished {
  private static final int OWN_READ_BYTES_MIN = 16 << 10;

  private @Nullable ByteBuf frame;

  boolean exists() {
    return frame != null;
  }

  ByteBuf bytes() {
    return Objects.requireNonNull(frame);
  }

  void begin(ByteBuf start) {
    frame = start.alloc().directBuffer(start.readableBytes()).writeBytes(start);
  }

  /** Its receiver has been told of a frame that is this far along, and has let it be read on. */
  boolean isWorthItsOwnRead() {
    return frame != null && Frames.pendingTag(frame) >= 0 && missingBytes() >= OWN_READ_BYTES_MIN;
  }

  /** Returns how many bytes the frame lacks, for which {@link #bytes} then has room. */
  int makeRoom() {
    int missing = missingBytes();
    ByteBuf whole = bytes();
    if (whole.writableBytes() < missing) {
      whole.capacity(whole.writerIndex() + missing);
    }
    return missing;
  }

  /** Takes the bytes that belong to this frame. One that is too large is left at its header. */
  void takeFrom(ByteBuf in, int frameBytesMax) {
    take(in, Frames.HEADER_BYTES - bytes().readableBytes());
    if (missingBytes() <= frameBytesMax) {
      take(in, missingBytes());
    }
  }

  void release() {
    if (frame != null) {
      frame.release();
    }
    frame = null;
  }

  private void take(ByteBuf in, int wanted) {
    if (wanted > 0) {
      bytes().writeBytes(in, Math.min(wanted, in.readableBytes()));
    }
  }

  private int missingBytes() {
    return Math.max(0, Frames.pendingBytes(bytes()) - bytes().readableBytes());
  }
}
