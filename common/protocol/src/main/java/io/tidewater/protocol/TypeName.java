package io.tidewater.protocol;

import io.netty.buffer.ByteBufUtil;
import io.tidewater.protocol.wire.Extension;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A type within its queue. In a policy's name, the type {@code *} is the queue's default.
 *
 * <p>A shard and its dispatchers keep each priority of a type apart, as a <em>lane</em>. The normal
 * lane has the type's own name.
 *
 * @param level only in the name of another lane
 * @param tenant in the name of the lane that holds a {@linkplain LimitedTenants limited tenant's}
 *     jobs, and in that of a tenant's policy
 */
public record TypeName(
    String queue,
    String type,
    @Extension(742) @Nullable Priority level,
    @Extension(value = 6100, advisory = true) @Nullable String tenant)
    implements Comparable<TypeName> {
  public static final String ANY = "*";

  /** In stats, stands for all the types that are too many to list. */
  public static final TypeName OTHERS = new TypeName(ANY, ANY);

  /** It occurs in no UTF-8. */
  private static final byte BEFORE_LEVEL = (byte) 0xFE;

  private static final Comparator<@Nullable String> TENANTS =
      Comparator.nullsFirst(Comparator.naturalOrder());

  public TypeName(String queue, String type) {
    this(queue, type, null);
  }

  public TypeName(String queue, String type, @Nullable Priority level) {
    this(queue, type, level, null);
  }

  /** The name of a tenant's policy. It has the empty type, which no job has. */
  public static TypeName ofTenant(String queue, String tenant) {
    return new TypeName(queue, "", null, tenant);
  }

  /** This lane's counterpart for a limited tenant, or with null for all the other tenants. */
  public TypeName forTenant(@Nullable String other) {
    return Objects.equals(tenant, other) ? this : new TypeName(queue, type, level, other);
  }

  public Priority priority() {
    return level == null ? Priority.NORMAL : level;
  }

  /** The type's lane for this priority. */
  public TypeName at(Priority priority) {
    return priority == priority()
        ? this
        : new TypeName(queue, type, priority == Priority.NORMAL ? null : priority, tenant);
  }

  /** The type that this lane is part of. */
  public TypeName whole() {
    return at(Priority.NORMAL).forTenant(null);
  }

  /** The type {@code *} of the same queue. */
  public TypeName wholeQueue() {
    return new TypeName(queue, ANY);
  }

  public Stream<TypeName> lanes() {
    return Priority.ALL.stream().map(this::at);
  }

  /** About what the characters take, in memory or encoded. */
  public int sizeBytes() {
    return bytesOf(queue) + bytesOf(type) + (tenant == null ? 0 : bytesOf(tenant));
  }

  /**
   * The queue, the byte 0xFF and the type; for a level, then 0, 0xFE and its position. An index
   * lists lanes in the order of these.
   */
  public byte[] key() {
    String end = level == null ? "" : "\0\0" + (char) level.position();
    byte[] key = (queue + '\0' + type + end).getBytes(StandardCharsets.UTF_8);
    key[ByteBufUtil.utf8Bytes(queue)] = (byte) 0xFF;
    if (level != null) {
      key[key.length - 2] = BEFORE_LEVEL;
    }
    return key;
  }

  /** Of the {@link #key} that fills these bytes from a place on. */
  public static TypeName ofKey(byte[] bytes, int from) {
    int queueEnd = from;
    while (bytes[queueEnd] != (byte) 0xFF) {
      queueEnd++;
    }
    boolean hasLevel = bytes[bytes.length - 2] == BEFORE_LEVEL;
    int typeBytes = bytes.length - (hasLevel ? 3 : 0) - queueEnd - 1;
    return new TypeName(
        new String(bytes, from, queueEnd - from, StandardCharsets.UTF_8),
        new String(bytes, queueEnd + 1, typeBytes, StandardCharsets.UTF_8),
        hasLevel ? Priority.ALL.get(bytes[bytes.length - 1]) : null);
  }

  private static int bytesOf(String name) {
    return ByteBufUtil.utf8Bytes(name) == name.length() ? name.length() : 2 * name.length();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TypeName name
        && level == name.level
        && type.equals(name.type)
        && queue.equals(name.queue)
        && Objects.equals(tenant, name.tenant);
  }

  /** An enum's own hash differs from run to run, and a simulation must not. */
  @Override
  public int hashCode() {
    return 31 * queue.hashCode()
        + type.hashCode()
        + (level == null ? 0 : level.name().hashCode())
        + 961 * Objects.hashCode(tenant);
  }

  @Override
  public int compareTo(TypeName other) {
    int byQueue = queue.compareTo(other.queue);
    int byType = byQueue != 0 ? byQueue : type.compareTo(other.type);
    int byLevel = byType != 0 ? byType : priority().compareTo(other.priority());
    return byLevel != 0 ? byLevel : TENANTS.compare(tenant, other.tenant);
  }
}
