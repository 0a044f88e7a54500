package io.tidewater.protocol.batch;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.MalformedException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Names one batch. It has the hash of the final job's ID, and not the ID, so that handles do not
 * grow with the depth of a tree of batches.
 *
 * @param parts as the final job was enqueued, so that a part past the end can be refused
 */
public record BatchHandle(String queue, long hash, long number, int parts) {
  private static final Codec<BatchHandle> CODEC = Codec.of(BatchHandle.class);

  public static final String MALFORMED = "batch is not a handle that an enqueue returned";

  /** Null unless it is a handle's own text. */
  public static @Nullable BatchHandle parse(String text) {
    try {
      BatchHandle handle = CODEC.decode(Base64.getUrlDecoder().decode(text));
      return handle.isWellFormed() && handle.toString().equals(text) ? handle : null;
    } catch (MalformedException | IllegalArgumentException e) {
      return null;
    }
  }

  private boolean isWellFormed() {
    return hash >= 0
        && Limits.checkName("queue", queue) == null
        && Awaits.of(parts).check() == null;
  }

  /** What is wrong with this number for a part, or null. */
  public @Nullable String checkPart(long part) {
    return Limits.checkRange(
        "part", part, 0, (parts == Awaits.OPEN ? Awaits.PARTS_MAX : parts) - 1);
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(this));
  }
}
