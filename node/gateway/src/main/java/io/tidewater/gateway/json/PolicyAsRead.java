package io.tidewater.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange.Field;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a reply said of a policy, so that its sender's edits can be told from changes since. Each
 * field has four bytes: a checksum of its value in force, and in the low bit whether it was own.
 */
final class PolicyAsRead {
  private static final int BYTES = Integer.BYTES * Field.values().length;

  private final ByteBuffer words;

  private PolicyAsRead(ByteBuffer words) {
    this.words = words;
  }

  static String textOf(Policy own, Policy inForce) {
    Policy withLabels = own.over(inForce);
    ByteBuffer words = ByteBuffer.allocate(BYTES);
    for (Field field : Field.values()) {
      words.putInt(checksumOf(field, withLabels) | (valueOf(field, own) == null ? 0 : 1));
    }
    return Base64.getUrlEncoder().encodeToString(words.array());
  }

  static PolicyAsRead read(JsonInput in) {
    String text = in.string();
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      if (bytes.length == BYTES) {
        return new PolicyAsRead(ByteBuffer.wrap(bytes));
      }
    } catch (IllegalArgumentException e) {
      // Refused below, like one of another length.
    }
    throw in.invalid("must be just as a reply gave it");
  }

  boolean wasOwn(Field field) {
    return (wordOf(field) & 1) == 1;
  }

  boolean had(Field field, Policy value) {
    return (wordOf(field) & ~1) == checksumOf(field, value);
  }

  @SuppressWarnings("EnumOrdinal") // The wire format fixes their order.
  private int wordOf(Field field) {
    return words.getInt(Integer.BYTES * field.ordinal());
  }

  private static int checksumOf(Field field, Policy policy) {
    CRC32C checksum = new CRC32C();
    Object value = valueOf(field, policy);
    checksum.update((value == null ? field.name() : field + "=" + value).getBytes(UTF_8));
    return (int) checksum.getValue() & ~1;
  }

  private static @Nullable Object valueOf(Field field, Policy policy) {
    return switch (field) {
      case RETRY_MS -> policy.retryMillis();
      case LEASE_MS -> policy.leaseMillis();
      case MAX_RUN_MS -> policy.maxRunMillis();
      case REMEMBER_MS -> policy.rememberMillis();
      case RATE_PER_S -> policy.ratePerSecond();
      case CONCURRENCY -> policy.concurrency();
      case WEIGHT -> policy.weight();
      case PAUSED -> policy.paused();
      case QUEUE_QUOTA_BYTES -> policy.queueQuotaBytes();
      case LABELS -> policy.labels() == null ? null : new TreeMap<>(policy.labels());
      case LIMIT -> policy.limit();
      case EXPIRES_IN_MS -> policy.expiresInMillis();
      case KEY_CONCURRENCY -> policy.keyConcurrency();
      case KEEP_DEAD_MS -> policy.keepDeadMillis();
      case KEEP_FINISHED_MS -> policy.keepFinishedMillis();
    };
  }
}
