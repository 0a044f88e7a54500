package io.tidewater.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The forms of the IDs that Tidewater makes for parts and follow-ups, such as {@code
 * ~p39c022~BODY}. The digits are part of the body's hash, so no other ID has such a form by chance.
 * These IDs choose some bits of their own hashes, which is part of the stored format.
 */
public final class MadeId {
  private static final char MARK = '~';
  private static final char PART = 'p';
  private static final char FOLLOW_UP = 'n';
  private static final int BODY_AT = 9;

  /** Shards are told apart by the bits above these, and the buckets of ID tables by those below. */
  private static final long PART_MASK = 0xFFFFFL << 28;

  private static final long PART_BITS = 0xBA7C5L << 28;

  /** A follow-up's body begins with the hash's other bits, which keep it on its parent's shard. */
  private static final int FREE_BITS = 29;

  private static final int PLACE_DIGITS = 9;

  /** After the place and the lease comes the number of the job that made it. */
  private static final int STEP_AT = BODY_AT + PLACE_DIGITS + 2 * Long.BYTES;

  private MadeId() {}

  /**
   * True for every part, and for one other job in a million. So a shard can tell that a job is no
   * part without storing anything for it, and without reading its ID.
   */
  public static boolean mayBePart(long hash) {
    return (hash & PART_MASK) == PART_BITS;
  }

  public static String ofPart(String body) {
    return of(PART, body);
  }

  /** Null unless the ID is {@link #ofPart}. */
  public static @Nullable String bodyOfPart(String id) {
    return id.length() > BODY_AT && id.charAt(0) == MARK && formOf(id.getBytes(UTF_8)) == PART
        ? id.substring(BODY_AT)
        : null;
  }

  /**
   * The same for every try of one completion, and on the shard of the leased job. Shards are far
   * wider than the hashes that it can have, so {@code isServed} hardly ever has a say.
   */
  public static String ofFollowUp(LeaseToken lease, int index, LongPredicate isServed) {
    HexFormat hex = HexFormat.of();
    String step = Long.toHexString(lease.key().sequence());
    String name = hex.toHexDigits(lease.leaseId()) + step + "-" + index;
    return beside(lease.key().hash(), salt -> salt == 0 ? name : name + "-" + salt, isServed);
  }

  /**
   * For the copy that takes a job's place in another queue. No split parts it from the original, so
   * a standby has one of the two however far its shards have come. It names no step.
   */
  public static String ofCopy(long originalHash, RandomGenerator random, LongPredicate isServed) {
    HexFormat hex = HexFormat.of();
    return beside(
        originalHash,
        salt -> hex.toHexDigits(random.nextLong()) + hex.toHexDigits(random.nextLong()),
        isServed);
  }

  /** Beside the row's job, like a follow-up. It names no step. */
  public static String ofReceipt(RowReceipt receipt, LongPredicate isServed) {
    String name = "r" + HexFormat.of().toHexDigits(receipt.row());
    return beside(receipt.jobHash(), salt -> salt == 0 ? name : name + "r" + salt, isServed);
  }

  private static String beside(long parentHash, IntFunction<String> name, LongPredicate isServed) {
    String place = HexFormat.of().toHexDigits(placeOf(parentHash), PLACE_DIGITS);
    for (int salt = 0; ; salt++) {
      String id = of(FOLLOW_UP, place + name.apply(salt));
      long hash = JobKey.hashOf(id);
      if (!mayBePart(hash) && isServed.test(hash)) {
        return id;
      }
    }
  }

  /** The number of the job that made this follow-up. Negative for any other ID. */
  public static long stepOf(String id) {
    if (id.length() <= STEP_AT || id.charAt(0) != MARK) {
      return -1;
    }
    byte[] bytes = id.getBytes(UTF_8);
    int digits = id.indexOf('-', STEP_AT) - STEP_AT;
    return formOf(bytes) == FOLLOW_UP && digits > 0 ? digitsAt(bytes, STEP_AT, digits) : -1;
  }

  /** The bits of a hash that a job shares with its follow-ups. */
  public static long placeOf(long hash) {
    return hash >>> FREE_BITS;
  }

  /** The hash of any ID that has no order key, given that of its bytes. */
  static long hashOf(byte[] id, long ofBytes) {
    return switch (formOf(id)) {
      case PART -> (ofBytes & ~PART_MASK) | PART_BITS;
      case FOLLOW_UP -> {
        long place = digitsAt(id, BODY_AT, PLACE_DIGITS);
        yield place < 0
            ? ofBytes
            : ((place << FREE_BITS) | (ofBytes & ((1L << FREE_BITS) - 1))) & Long.MAX_VALUE;
      }
      default -> ofBytes;
    };
  }

  private static String of(char form, String body) {
    byte[] bytes = body.getBytes(UTF_8);
    return "" + MARK + form + HexFormat.of().toHexDigits(checkOf(bytes, 0), 6) + MARK + body;
  }

  /** 0 for an ID of neither form. */
  private static int formOf(byte[] id) {
    return id.length > BODY_AT
            && id[0] == MARK
            && id[BODY_AT - 1] == MARK
            && digitsAt(id, 2, 6) == checkOf(id, BODY_AT)
        ? id[1]
        : 0;
  }

  private static long checkOf(byte[] bytes, int from) {
    return JobKey.hashOf(bytes, from, bytes.length - from) & 0xFFFFFF;
  }

  /** -1 unless there are so many hexadecimal digits. */
  private static long digitsAt(byte[] id, int from, int count) {
    long value = 0;
    for (int at = from; at < from + count; at++) {
      if (at >= id.length || !HexFormat.isHexDigit(id[at])) {
        return -1;
      }
      value = value << 4 | HexFormat.fromHexDigit(id[at]);
    }
    return value;
  }
}
