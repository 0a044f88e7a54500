package io.tidewater.bench.plan;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Makes a run's IDs, type names and payloads, and recognises them when they come back. */
public final class Payloads {
  private static final int HEADER_BYTES = 32;
  private static final int POISON = Integer.MIN_VALUE;
  private static final long PATTERN = 0x7265746177656469L;
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;
  private static final HexFormat HEX = HexFormat.of();
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long seed;
  private final long run;
  private final String[] typeNames;

  /** {@code run} keeps the IDs apart from those of other runs on the same cluster. */
  public Payloads(long seed, long run, int types) {
    this.seed = scramble(seed);
    this.run = run;
    typeNames = new String[types];
    Arrays.setAll(typeNames, type -> HEX.toHexDigits(scramble(~this.seed + type)));
  }

  /** SplitMix64's finaliser: one-to-one, so distinct numbers give distinct names. */
  private static long scramble(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  public String typeName(int type) {
    return typeNames[type];
  }

  public String id(int original) {
    return HEX.toHexDigits(scramble(scramble(run) + original));
  }

  public byte[] make(Stamp stamp, int bytes, double compressible) {
    byte[] payload = new byte[bytes];
    int patternEnd = Math.min(bytes, HEADER_BYTES + (int) (bytes * compressible)) & -Long.BYTES;
    for (int at = HEADER_BYTES; at < patternEnd; at += Long.BYTES) {
      LONGS.set(payload, at, PATTERN);
    }
    long state = scramble(seed + stamp.send());
    for (int at = patternEnd; at < bytes; at += Long.BYTES) {
      state += GOLDEN;
      LONGS.set(payload, Math.min(at, bytes - Long.BYTES), scramble(state));
    }
    ByteBuffer header = ByteBuffer.wrap(payload);
    header.putInt(0).putInt(stamp.send()).putInt(stamp.original()).putInt(stamp.type());
    header.putInt(stamp.dueTicks()).putInt(stamp.handlerTicks() | (stamp.poison() ? POISON : 0));
    header.putLong(run);
    header.putInt(0, checksum(payload));
    return payload;
  }

  /** Null unless the payload is intact, from this run, and belongs with this ID and type. */
  public @Nullable Stamp verify(String id, String type, byte[] payload) {
    ByteBuffer header = ByteBuffer.wrap(payload);
    if (payload.length < HEADER_BYTES || header.getInt() != checksum(payload)) {
      return null;
    }
    int send = header.getInt();
    int original = header.getInt();
    int typeNumber = header.getInt();
    int dueTicks = header.getInt();
    int handler = header.getInt();
    if (header.getLong() != run || !id.equals(id(original)) || !type.equals(typeName(typeNumber))) {
      return null;
    }
    return new Stamp(send, original, typeNumber, dueTicks, handler & ~POISON, handler < 0);
  }

  private static int checksum(byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload, Integer.BYTES, payload.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
