package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The frame inside which a read ended. The socket can put the rest straight into it, which spares
 * large frames a copy. It takes the frame's full size only at the next read, so a sender that is
 * held back costs no more than what it has sent. All but its start can wait in a temporary file.
 */
final class Unfinished {
  private static final int OWN_READ_BYTES_MIN = 16 << 10;

  /** What stays in memory, which is enough to tell the frame's size and its message's tag. */
  private static final int START_BYTES = 64;

  private @Nullable ByteBuf frame;

  /** The bytes that belong between the start of {@link #frame} and its rest. */
  private @Nullable Spool spool;

  boolean exists() {
    return frame != null;
  }

  ByteBuf bytes() {
    return Objects.requireNonNull(frame);
  }

  int arrivedBytes() {
    return bytes().readableBytes() + (spool == null ? 0 : spool.length());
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
  void takeFrom(ByteBuf in, int frameBytesMax) throws IOException {
    take(in, Frames.HEADER_BYTES - bytes().readableBytes());
    if (missingBytes() <= frameBytesMax) {
      take(in, missingBytes());
    }
    if (spool != null && missingBytes() == 0) {
      byte[] middle = spool.read(spool.length());
      ByteBuf whole = bytes().alloc().directBuffer(arrivedBytes());
      whole.writeBytes(bytes(), 0, START_BYTES).writeBytes(middle).writeBytes(rest());
      release();
      frame = whole;
    }
  }

  /** If that fails, the bytes stay where they were. */
  void moveTo(SpoolFile file) throws IOException {
    if (bytes().readableBytes() > START_BYTES) {
      spool = spool == null ? new Spool(file) : spool;
      byte[] rest = rest();
      spool.append(rest, rest.length);
      bytes().writerIndex(START_BYTES).capacity(START_BYTES);
    }
  }

  private byte[] rest() {
    return ByteBufUtil.getBytes(bytes(), START_BYTES, bytes().readableBytes() - START_BYTES);
  }

  void release() {
    if (frame != null) {
      frame.release();
    }
    if (spool != null) {
      spool.close();
    }
    frame = null;
    spool = null;
  }

  private void take(ByteBuf in, int wanted) {
    if (wanted > 0) {
      bytes().writeBytes(in, Math.min(wanted, in.readableBytes()));
    }
  }

  private int missingBytes() {
    return Math.max(0, Frames.pendingBytes(bytes()) - arrivedBytes());
  }
}
