package io.tidewater.bench.plan;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.protocol.OrderedId;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Makes a run's IDs, type names and payloads, and recognises them when they come back. */
public final class Payloads {
  private static final int HEADER_BYTES = 32;
  private static final int POISON = Integer.MIN_VALUE;
  private static final long PATTERN = 0x7265746177656469L;

  /** The repeated part of a text is JSON, as a web tier's is, so a quarter of it needs escaping. */
  private static final byte[] TEXT_PATTERN = "\"field\":\"value\",".getBytes(US_ASCII);

  /** Turn each byte of a random number into one of the 32 characters from ; to Z. */
  private static final long TEXT_MASK = 0x1f1f1f1f1f1f1f1fL;

  private static final long TEXT_BASE = 0x3b3b3b3b3b3b3b3bL;
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;
  private static final HexFormat HEX = HexFormat.of();
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long seed;
  private final long run;
  private final String[] typeNames;
  private final boolean text;
  private final int headerBytes;
  private final String idPrefix;

  /** {@code run} keeps the IDs apart from those of other runs on the same cluster. */
  public Payloads(long seed, long run, int types) {
    this(seed, run, types, false);
  }

  /** With {@code text}, payloads are ASCII of 64 bytes or more, and IDs are such as SQS gives. */
  public Payloads(long seed, long run, int types, boolean text) {
    this.text = text;
    headerBytes = text ? 2 * HEADER_BYTES : HEADER_BYTES;
    idPrefix = text ? queueOf(run) + ":" : "";
    this.seed = scramble(seed);
    this.run = run;
    typeNames = new String[types];
    Arrays.setAll(typeNames, type -> HEX.toHexDigits(scramble(~this.seed + type)));
  }

  /** Each run has a queue of its own, so it can share a cluster. */
  public static String queueOf(long run) {
    return "bench-" + Long.toHexString(run);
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
    return idPrefix.concat(HEX.toHexDigits(scramble(scramble(run) + original)));
  }

  /** The whole ID of a job that may have an order key. */
  public String id(int original, int orderKey) {
    return OrderedId.whole(orderKey == Traits.NO_KEY ? null : "key-" + orderKey, id(original));
  }

  public byte[] make(Stamp stamp, int size, double compressible) {
    int bytes = Math.max(size, headerBytes);
    byte[] payload = new byte[bytes];
    int patternEnd = Math.min(bytes, headerBytes + (int) (bytes * compressible)) & -Long.BYTES;
    for (int at = headerBytes; at < patternEnd; at += Long.BYTES) {
      LONGS.set(payload, at, text ? (long) LONGS.get(TEXT_PATTERN, at & Long.BYTES) : PATTERN);
    }
    long state = scramble(seed + stamp.send());
    for (int at = patternEnd; at < bytes; at += Long.BYTES) {
      state += GOLDEN;
      long random = text ? (scramble(state) & TEXT_MASK) + TEXT_BASE : scramble(state);
      LONGS.set(payload, Math.min(at, bytes - Long.BYTES), random);
    }
    byte[] head = new byte[HEADER_BYTES];
    ByteBuffer header = ByteBuffer.wrap(head);
    header.putInt(0).putInt(stamp.send()).putInt(stamp.original()).putInt(stamp.type());
    header.putInt(stamp.dueTicks()).putInt(stamp.handlerTicks() | (stamp.poison() ? POISON : 0));
    header.putLong(run);
    header.putInt(0, checksum(head, payload));
    System.arraycopy(
        text ? HEX.formatHex(head).getBytes(US_ASCII) : head, 0, payload, 0, headerBytes);
    return payload;
  }

  /** Null unless the payload is intact, from this run, and belongs with this ID and type. */
  public @Nullable Stamp verify(String id, String type, byte[] payload) {
    byte[] head = headerOf(payload);
    if (head == null) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(head);
    if (header.getInt() != checksum(head, payload)) {
      return null;
    }
    int send = header.getInt();
    int original = header.getInt();
    int typeNumber = header.getInt();
    int dueTicks = header.getInt();
    int handler = header.getInt();
    OrderedId ordered = OrderedId.parse(id);
    String own = ordered == null ? id : ordered.name();
    if (header.getLong() != run
        || !own.equals(id(original))
        || !type.equals(typeName(typeNumber))) {
      return null;
    }
    return new Stamp(send, original, typeNumber, dueTicks, handler & ~POISON, handler < 0);
  }

  /** The result's first bytes are the header. Null if the payload cannot be one of these. */
  private byte @Nullable [] headerOf(byte[] payload) {
    if (payload.length < headerBytes) {
      return null;
    }
    if (!text) {
      return payload;
    }
    String digits = new String(payload, 0, headerBytes, US_ASCII);
    return digits.chars().allMatch(c -> HexFormat.isHexDigit(c) && !Character.isUpperCase(c))
        ? HEX.parseHex(digits)
        : null;
  }

  private int checksum(byte[] header, byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(header, Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    crc.update(payload, headerBytes, payload.length - headerBytes);
    return (int) crc.getValue();
  }

  /** The result of the job with this ID. */
  public static byte[] resultOf(String id, int bytes) {
    byte[] result = new byte[bytes];
    new SplittableRandom(id.hashCode()).nextBytes(result);
    return result;
  }
}
