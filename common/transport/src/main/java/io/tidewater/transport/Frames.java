package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Varints;
import io.tidewater.transport.TransportException.Kind;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A frame is a magic byte, a format version, the body's length and its CRC32C, then the body: one
 * byte for its kind, and a message unless it is a beat.
 */
final class Frames {
  static final int HEADER_BYTES = 10;
  static final byte MESSAGE = 0;
  static final byte HANDSHAKE = 1;
  static final byte BEAT = 2;
  static final byte REQUEST = 3;
  static final byte ADVISORY = 4;
  static final Codec<Handshake> HANDSHAKES = Codec.of(Handshake.class);

  private static final byte MAGIC = (byte) 0xD7;
  private static final byte FORMAT_VERSION = 1;
  private static final int TAG_BYTES_MAX = 10;
  private static final int LENGTH_OFFSET = 2;
  private static final int CHECKSUM_OFFSET = 6;
  private static final byte TLS_ALERT = 0x15;
  private static final byte TLS_HANDSHAKE = 0x16;

  private Frames() {}

  /** The kind tells a receiver that cannot read the message what to do about it. */
  static byte kindOf(Message message) {
    if (message instanceof Request) {
      return REQUEST;
    }
    return message.isAdvisory() ? ADVISORY : MESSAGE;
  }

  /**
   * Whether its receiver owes a sign of life. These two end an exchange, and for a client that
   * sends little a beat would follow each, with a packet to acknowledge that.
   */
  static boolean wantsBeat(Message message) {
    return !(message instanceof ShardReply.Enqueued || message instanceof WorkerReply.Settled);
  }

  static boolean holdsMessage(byte kind) {
    return kind == MESSAGE || kind == REQUEST || kind == ADVISORY;
  }

  /** Returns where the frame starts, for {@link #end}. */
  static int begin(ByteBuf out, byte kind) {
    int start = out.writerIndex();
    out.writeByte(MAGIC).writeByte(FORMAT_VERSION).writeLong(0).writeByte(kind);
    return start;
  }

  static void end(ByteBuf out, int start) {
    int length = out.writerIndex() - start - HEADER_BYTES;
    out.setInt(start + LENGTH_OFFSET, length);
    out.setInt(start + CHECKSUM_OFFSET, checksum(out, start + HEADER_BYTES, length));
  }

  /** Takes the next frame's body, or returns null if it has not all arrived. */
  static @Nullable ByteBuf next(ByteBuf in, int bytesMax) throws TransportException {
    int start = in.readerIndex();
    checkMagic(in.getByte(start));
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int version = in.getUnsignedByte(start + 1);
    if (version != FORMAT_VERSION) {
      throw new TransportException(
          Kind.VERSION, "frame format " + version + " is not the supported " + FORMAT_VERSION);
    }
    long length = in.getUnsignedInt(start + LENGTH_OFFSET);
    if (length > bytesMax) {
      throw new TransportException(
          Kind.TOO_LARGE, "a frame must be at most " + bytesMax + " bytes, got " + length);
    }
    if (in.readableBytes() - HEADER_BYTES < length) {
      return null;
    }
    if (length == 0
        || in.getInt(start + CHECKSUM_OFFSET) != checksum(in, start + HEADER_BYTES, (int) length)) {
      throw new TransportException(Kind.MALFORMED, "a frame does not match its checksum");
    }
    return in.skipBytes(HEADER_BYTES).readSlice((int) length);
  }

  /** The size of the frame that {@link #next} found incomplete, or 0 if its header is too. */
  static int pendingBytes(ByteBuf in) {
    return in.readableBytes() < HEADER_BYTES
        ? 0
        : HEADER_BYTES + in.getInt(in.readerIndex() + LENGTH_OFFSET);
  }

  /** The tag of the message in an incomplete frame, or -1 until enough of it has come. */
  static long pendingTag(ByteBuf in) {
    int tagAt = HEADER_BYTES + 1;
    return in.readableBytes() < tagAt + TAG_BYTES_MAX
        ? -1
        : Math.max(0, Varints.read(in.slice(in.readerIndex() + tagAt, TAG_BYTES_MAX)));
  }

  private static void checkMagic(byte first) throws TransportException {
    if (first == TLS_HANDSHAKE || first == TLS_ALERT) {
      throw new TransportException(Kind.TLS, "the other side uses TLS and this one does not");
    }
    if (first != MAGIC) {
      throw new TransportException(
          Kind.NOT_TIDEWATER,
          "the other side does not speak Tidewater's native protocol; is one of them using HTTP?");
    }
  }

  private static int checksum(ByteBuf buffer, int index, int length) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.internalNioBuffer(index, length));
    return (int) crc.getValue();
  }
}
