package io.tidewater.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The ID of a job that has an order key, such as {@code ~0a39c022~message-42~edit-1}. The key alone
 * chooses its shard. The digits are the key's length and part of its hash, so no other ID has this
 * form by chance.
 *
 * @param name the caller's own ID for the job
 */
public record OrderedId(String key, String name) {
  public static final int KEY_BYTES_MAX = 128;

  /** What {@link #keyHashOf} gives for any other ID. */
  public static final long NO_KEY = -1;

  private static final char MARK = '~';
  private static final int KEY_AT = 10;
  private static final int CHECK_BITS = 24;

  public static boolean isOne(String id) {
    return !id.isEmpty() && id.charAt(0) == MARK && isOne(id.getBytes(UTF_8));
  }

  public static boolean isOne(byte[] id) {
    return keyHashOf(id) != NO_KEY;
  }

  /** Null for the ID of a job with no order key. */
  public static @Nullable OrderedId parse(String id) {
    if (!isOne(id)) {
      return null;
    }
    byte[] bytes = id.getBytes(UTF_8);
    int keyBytes = HexFormat.fromHexDigits(id, 1, 3);
    int nameAt = KEY_AT + keyBytes + 1;
    return new OrderedId(
        new String(bytes, KEY_AT, keyBytes, UTF_8),
        new String(bytes, nameAt, bytes.length - nameAt, UTF_8));
  }

  public static @Nullable String keyOf(String id) {
    OrderedId ordered = parse(id);
    return ordered == null ? null : ordered.key;
  }

  /** What is wrong with giving this key beside this ID, or null. */
  public static @Nullable String check(@Nullable String key, String id) {
    if (key == null) {
      return null;
    }
    String included = keyOf(id);
    return included != null && !included.equals(key)
        ? "order_key differs from the key that is part of the id"
        : Limits.checkOrderKey(key);
  }

  /**
   * The whole ID, given either that or the caller's own. It throws unless {@link #check} passes.
   */
  public static String whole(@Nullable String key, String id) {
    String problem = check(key, id);
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
    return key == null || isOne(id) ? id : new OrderedId(key, id).toString();
  }

  /** Whether the caller has left it to the client to make an ID. */
  public static boolean isUnnamed(String id) {
    OrderedId ordered = parse(id);
    return ordered == null
        ? id.isEmpty()
        : ordered.name.isEmpty()
            && ordered.toString().equals(id)
            && Limits.checkOrderKey(ordered.key) == null;
  }

  static long keyHashOf(byte[] id) {
    if (id.length <= KEY_AT || id[0] != MARK || id[KEY_AT - 1] != MARK) {
      return NO_KEY;
    }
    int digits = 0;
    for (int at = 1; at < KEY_AT - 1; at++) {
      int digit = "0123456789abcdef".indexOf(id[at]);
      if (digit < 0) {
        return NO_KEY;
      }
      digits = digits << 4 | digit;
    }
    int keyBytes = digits >>> CHECK_BITS;
    if (id.length <= KEY_AT + keyBytes || id[KEY_AT + keyBytes] != MARK) {
      return NO_KEY;
    }
    long hash = JobKey.hashOf(id, KEY_AT, keyBytes);
    return digitsOf(keyBytes, hash) == digits ? hash : NO_KEY;
  }

  private static int digitsOf(int keyBytes, long hash) {
    return keyBytes << CHECK_BITS | (int) (hash & ((1 << CHECK_BITS) - 1));
  }

  /** The whole ID. It is part of the stored format. */
  @Override
  public String toString() {
    byte[] bytes = key.getBytes(UTF_8);
    int digits = digitsOf(bytes.length, JobKey.hashOf(bytes, 0, bytes.length));
    return MARK + HexFormat.of().toHexDigits(digits) + MARK + key + MARK + name;
  }
}
