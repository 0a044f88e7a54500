package io.tidewater.protocol.batch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The ends of {@link #PARTS} consecutive parts.
 *
 * @param round the {@linkplain BatchState#round round} in which its failures were counted
 * @param bits a Roaring bitmap. A completed part has its own bit, a dead one the bit {@link #PARTS}
 *     higher, and a cancelled one both
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed, and is compared by content.
public record PartBlock(int index, int round, byte[] bits) {
  public static final int PARTS = 1 << 16;

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartBlock block
        && index == block.index
        && round == block.round
        && Arrays.equals(bits, block.bits);
  }

  @Override
  public int hashCode() {
    return 31 * index + Arrays.hashCode(bits);
  }
}
