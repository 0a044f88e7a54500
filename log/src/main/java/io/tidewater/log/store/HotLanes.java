package io.tidewater.log.store;

import io.tidewater.protocol.TypeName;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Numbers and counts the types that have hot jobs. */
final class HotLanes {
  private static final int IDLE_LANES_MIN = 8_192;

  /** Plain jobs are counted in place, since nearly all are plain. */
  private static final class Counts {
    long plain;
    long plainBytes;
    Tally withStatus = Tally.ZERO;

    void add(@Nullable Status status, int length, int sign) {
      if (status == null) {
        plain += sign;
        plainBytes += (long) sign * length;
      } else {
        withStatus = withStatus.plus(status, length, sign);
      }
    }

    Tally tally() {
      return withStatus.plus(new Tally(plain, 0, 0, 0, 0, plainBytes));
    }
  }

  private record Lane(int number, TypeName name, Counts counts) {}

  private final Map<TypeName, Lane> byName = new LinkedHashMap<>();
  private final Int2ObjectHashMap<Lane> byNumber = new Int2ObjectHashMap<>();
  private final Counts total = new Counts();
  private int nextNumber;
  private int forgetAtSize = IDLE_LANES_MIN;

  /** The number is good until its lane has no jobs. */
  int numberOf(TypeName name) {
    Lane lane = byName.get(name);
    if (lane == null) {
      if (byName.size() >= forgetAtSize) {
        byName
            .values()
            .removeIf(
                idle -> idle.counts().tally().isEmpty() && byNumber.remove(idle.number()) != null);
        forgetAtSize = Math.max(IDLE_LANES_MIN, 2 * byName.size());
      }
      lane = new Lane(nextNumber++, name, new Counts());
      byName.put(name, lane);
      byNumber.put(lane.number(), lane);
    }
    return lane.number();
  }

  TypeName nameOf(int number) {
    return Objects.requireNonNull(byNumber.get(number)).name();
  }

  void count(int number, @Nullable Status status, int length, int sign) {
    Objects.requireNonNull(byNumber.get(number)).counts().add(status, length, sign);
    total.add(status, length, sign);
  }

  Tally total() {
    return total.tally();
  }

  void forEach(BiConsumer<TypeName, Tally> visitor) {
    for (Lane lane : byName.values()) {
      Tally tally = lane.counts().tally();
      if (!tally.isEmpty()) {
        visitor.accept(lane.name(), tally);
      }
    }
  }
}
