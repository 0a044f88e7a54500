package io.tidewater.log.lead;

import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Sha256;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Callers choose the numbers of their senders and calls. A shard records each under a digest that
 * includes its owner, so that no token can choose a number that changes another's record.
 */
public final class OwnedNumbers {
  private static final int CACHED = 64;

  /**
   * Where a number's records may be. Those from before cluster format 6, and of callers with no
   * token, are under the plain number, which is therefore read too.
   */
  public record Keys(long plain, long owned) {
    public <T> @Nullable T find(LongFunction<@Nullable T> read) {
      T found = read.apply(owned);
      return found != null || plain == owned ? found : read.apply(plain);
    }

    public boolean any(LongPredicate test) {
      return test.test(owned) || (plain != owned && test.test(plain));
    }

    public LongStream all() {
      return plain == owned ? LongStream.of(plain) : LongStream.of(owned, plain);
    }
  }

  private record Digested(long owner, long number, long owned) {}

  private final @Nullable Digested[] recent = new Digested[CACHED];

  public Keys keysOf(@Nullable Long owner, long number) {
    if (owner == null) {
      return new Keys(number, number);
    }
    int slot = Math.floorMod(number, CACHED);
    Digested known = recent[slot];
    if (known == null || known.owner != owner || known.number != number) {
      known = new Digested(owner, number, digestOf(owner, number));
      recent[slot] = known;
    }
    return new Keys(number, known.owned);
  }

  private static long digestOf(long owner, long number) {
    byte[] both = ByteBuffer.allocate(2 * Long.BYTES).putLong(owner).putLong(number).array();
    long digest = Sha256.firstLongOf(both);
    return Origin.isLasting(number) ? Origin.lastingSender(digest) : digest;
  }
}
