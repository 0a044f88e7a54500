package io.tidewater.log.quota;

import io.tidewater.log.quota.Grant.Room;
import io.tidewater.log.store.entry.Allowance.Basis;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Divides a quota, given every shard's report. Grants only raise, so any of them may be lost. */
record Division(long quotaBytes, List<Holding> holdings) {
  /**
   * What must be taken back first, or null. While the queue has room, every shard keeps some, so
   * that one which falls silent now stops no other.
   */
  @Nullable Recall recallAfter(Recall last) {
    long roomBytes = Math.max(0, quotaBytes - sum(Holding::neededBytes));
    Recall most = new Recall(roomBytes / 4 / holdings.size());
    if (last.equals(Recall.NOTHING) && takesAny(most)) {
      return most;
    }
    return freeBytes() <= 0 && takesAny(Recall.EVERYTHING) ? Recall.EVERYTHING : null;
  }

  /** One for each holding, in order, once there is nothing more to recall. */
  List<Grant> grants() {
    long heldBytes = sum(Holding::heldBytes);
    if (heldBytes >= quotaBytes) {
      return holdings.stream()
          .map(each -> new Grant(0, new Basis(each.heldBytes(), heldBytes), Room.NONE))
          .toList();
    }
    return freeBytes() > 0 ? shareFreeBytes() : handOut(quotaBytes - heldBytes);
  }

  /** A half goes to all, and a half to those that ran out, as they are likely to again. */
  private List<Grant> shareFreeBytes() {
    long wanting = holdings.stream().filter(each -> each.wantedBytes() > 0).count();
    long extraBytes = wanting == 0 ? 0 : freeBytes() / 2 / wanting;
    long shareBytes = (freeBytes() - wanting * extraBytes) / holdings.size();
    long queueBytes = sum(Holding::neededBytes);
    return holdings.stream()
        .map(each ->
            new Grant(
                each.reservedBytes() + shareBytes + (each.wantedBytes() > 0 ? extraBytes : 0),
                new Basis(each.neededBytes(), queueBytes),
                Room.ENOUGH))
        .toList();
  }

  private List<Grant> handOut(long lastBytes) {
    long leftBytes = lastBytes;
    List<Grant> grants = new ArrayList<>();
    for (Holding each : holdings) {
      long moreBytes = Math.min(each.wantedBytes(), leftBytes);
      leftBytes -= moreBytes;
      Room room = moreBytes > 0 && leftBytes == 0 ? Room.VERY_LAST : Room.LAST;
      grants.add(new Grant(moreBytes == 0 ? 0 : each.heldBytes() + moreBytes, null, room));
    }
    return grants;
  }

  private long freeBytes() {
    return quotaBytes - sum(Holding::reservedBytes);
  }

  private boolean takesAny(Recall recall) {
    return holdings.stream().anyMatch(recall::takesFrom);
  }

  private long sum(ToLongFunction<Holding> bytes) {
    return holdings.stream().mapToLong(bytes).sum();
  }
}
