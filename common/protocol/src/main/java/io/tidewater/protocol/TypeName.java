package io.tidewater.protocol;

import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;

/** A type within its queue. In a policy's name, the type {@code *} is the queue's default. */
public record TypeName(String queue, String type) implements Comparable<TypeName> {
  public static final String ANY = "*";

  /** In stats, stands for all the types that are too many to list. */
  public static final TypeName OTHERS = new TypeName(ANY, ANY);

  /** About what the characters take, in memory or encoded. */
  public int sizeBytes() {
    return bytesOf(queue) + bytesOf(type);
  }

  /** The queue, the byte 0xFF and the type. An index lists types in the order of these. */
  public byte[] key() {
    byte[] key = (queue + '\0' + type).getBytes(StandardCharsets.UTF_8);
    key[ByteBufUtil.utf8Bytes(queue)] = (byte) 0xFF;
    return key;
  }

  private static int bytesOf(String name) {
    return ByteBufUtil.utf8Bytes(name) == name.length() ? name.length() : 2 * name.length();
  }

  @Override
  public int compareTo(TypeName other) {
    int byQueue = queue.compareTo(other.queue);
    return byQueue != 0 ? byQueue : type.compareTo(other.type);
  }
}
