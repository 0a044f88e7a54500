package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import java.util.HashMap;
import java.util.Map;

/**
 * The IDs of cancelled jobs that a dispatcher may still start. An answer about such an ID shows
 * that its job is gone, and so waits as the cancellation's does.
 *
 * <p>A mark keeps them for the next leader. Each of its serials is a round above the low bits of a
 * hash, so that raising its floor ends a round.
 */
final class Removals {
  /** Follows the marks of SQS sends. */
  private static final long MARK = Long.MIN_VALUE + 17;

  /** An ID that shares them with a removed one only waits without need. */
  private static final int HASH_BITS = 20;

  private final ShardLeader leader;
  private final Map<Long, Long> roundsByHash = new HashMap<>();
  private long round;
  private boolean hasInherited;

  Removals(ShardLeader leader) {
    this.leader = leader;
  }

  /** Takes over what the last leader was waiting for. That needs the relay, which starts later. */
  private void inherit() {
    if (hasInherited) {
      return;
    }
    hasInherited = true;
    for (long serial : leader.proposals.marks().serialsOf(MARK)) {
      round = Math.max(round, serial >> HASH_BITS);
      roundsByHash.put(bitsOf(serial), serial >> HASH_BITS);
    }
    if (!roundsByHash.isEmpty()) {
      endRound();
    }
  }

  /** Follows the job's removal, so as to commit with it. */
  void note(JobRef job) {
    inherit();
    if (!leader.relay().mayBeDispatched(job.sequence()) && !isAnyDispatcherAwaited()) {
      return;
    }
    boolean isFirst = roundsByHash.isEmpty();
    if (isFirst) {
      // The time keeps it above a floor that only followers still have.
      round = Math.max(leader.clock.wallMillis(), Math.max(round, floorRound()));
    }
    roundsByHash.put(bitsOf(job.hash()), round);
    log(0, (round << HASH_BITS) | bitsOf(job.hash()));
    if (isFirst) {
      endRound();
    }
  }

  /** Holds back the call's answer if it is about such an ID. */
  void guard(Call call, long hash) {
    inherit();
    if (!roundsByHash.isEmpty() && roundsByHash.containsKey(bitsOf(hash))) {
      call.answeredThrough(leader.relay()::afterDrops);
    }
  }

  /** One that was given up on may have any job. */
  private boolean isAnyDispatcherAwaited() {
    boolean[] awaited = {true};
    leader.relay().afterDrops(() -> awaited[0] = false);
    return awaited[0];
  }

  private void endRound() {
    long ended = round++;
    leader.afterCommit(() -> leader.relay().afterDrops(() -> forget(ended)));
  }

  private void forget(long ended) {
    roundsByHash.values().removeIf(each -> each <= ended);
    log((ended + 1) << HASH_BITS);
    if (!roundsByHash.isEmpty()) {
      endRound();
    }
  }

  private long floorRound() {
    return leader.proposals.marks().floorOf(MARK) >> HASH_BITS;
  }

  private void log(long floor, long... serials) {
    leader.proposals.mark(new Changes.Mark(MARK, floor, 0, serials));
  }

  private static long bitsOf(long hash) {
    return hash & ((1L << HASH_BITS) - 1);
  }
}
