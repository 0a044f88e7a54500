package io.tidewater.log.lead;

import io.tidewater.protocol.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A shard's part in cuts. A cut is a position in each shard's log, such that whatever was confirmed
 * before a decision within it is within it too. To make one, each shard marks its position and
 * commits nothing past that until all have marked. Nothing leaves a shard before it has committed,
 * so no later decision can have had an effect on an earlier one of another shard.
 */
public final class Cuts {
  /** A shard that waits for so long goes on, which makes the cut void. */
  public static final long PAUSE_MILLIS_MAX = 1_000;

  private record Pause(long position, long untilMillis) {}

  private final Proposals proposals;
  private final Clock clock;
  private final Map<Long, Pause> byCut = new HashMap<>();

  Cuts(Proposals proposals, Clock clock) {
    this.proposals = proposals;
    this.clock = clock;
  }

  /** The decisions so far are within the cut, and later ones wait. */
  public void mark(long cut) {
    byCut.put(cut, new Pause(proposals.markPosition(), clock.monotonicMillis() + PAUSE_MILLIS_MAX));
    holdBack();
  }

  /**
   * To be called once every shard has marked. After a commit, which shows that no other leader has
   * committed anything meanwhile, it says whether this one had waited until now.
   */
  public void resume(long cut, Consumer<Boolean> hadWaited) {
    boolean isWaiting = byCut.remove(cut) != null;
    holdBack();
    proposals.afterCommit(() -> hadWaited.accept(isWaiting));
  }

  void tick() {
    long now = clock.monotonicMillis();
    if (byCut.values().removeIf(pause -> pause.untilMillis <= now)) {
      holdBack();
    }
  }

  private void holdBack() {
    proposals.sendOnlyBelow(
        byCut.values().stream().mapToLong(Pause::position).min().orElse(Long.MAX_VALUE));
  }
}
