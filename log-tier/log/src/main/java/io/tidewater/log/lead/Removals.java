package io.tidewater.log.lead;

import static io.tidewater.log.store.entry.Note.Cancelled.bitsOf;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The IDs of cancelled jobs that a dispatcher may still start. An answer about such an ID shows
 * that its job is gone, and so waits as the cancellation's does.
 *
 * <p>Notes keep them for the next leader. They are forgotten in rounds.
 */
public final class Removals {

  private final Proposals proposals;

  private final Supplier<ShardLeader.Listener> relay;
  private final Clock clock;
  private final Map<Long, Long> roundsByHash = new HashMap<>();
  private long round;
  private boolean hasInherited;

  Removals(Proposals proposals, Supplier<ShardLeader.Listener> relay, Clock clock) {
    this.proposals = proposals;

    this.relay = relay;
    this.clock = clock;
  }

  /** Takes over what the last leader was waiting for. That needs the relay, which starts later. */
  private void inherit() {
    if (hasInherited) {
      return;
    }
    hasInherited = true;
    for (Note.Cancelled job : proposals.notes().cancelled()) {
      round = Math.max(round, job.round());
      roundsByHash.merge(job.hashBits(), job.round(), Math::max);
    }
    if (!roundsByHash.isEmpty()) {
      endRound();
    }
  }

  /** Follows the job's removal, so as to commit with it. */
  void note(JobRef job) {
    inherit();
    if (!relay.get().mayBeDispatched(job.sequence()) && !isAnyDispatcherAwaited()) {
      return;
    }
    boolean isFirst = roundsByHash.isEmpty();
    if (isFirst) {
      // The time keeps it above a floor that only followers still have.
      round = Math.max(clock.wallMillis(), Math.max(round, proposals.notes().droppedBelowRound()));
    }
    roundsByHash.put(bitsOf(job.hash()), round);
    proposals.note(new Note.Cancelled(round, bitsOf(job.hash())));
    if (isFirst) {
      endRound();
    }
  }

  /** Holds back the call's answer if it is about such an ID. */
  public void guard(Call call, long hash) {
    inherit();
    if (!roundsByHash.isEmpty() && roundsByHash.containsKey(bitsOf(hash))) {
      call.answeredThrough(relay.get()::afterDrops);
    }
  }

  /** One that was given up on may have any job. */
  private boolean isAnyDispatcherAwaited() {
    boolean[] awaited = {true};
    relay.get().afterDrops(() -> awaited[0] = false);
    return awaited[0];
  }

  private void endRound() {
    long ended = round++;
    proposals.afterCommit(() -> relay.get().afterDrops(() -> forget(ended)));
  }

  private void forget(long ended) {
    roundsByHash.values().removeIf(each -> each <= ended);
    proposals.note(new Note.CancelsDropped(ended + 1));
    if (!roundsByHash.isEmpty()) {
      endRound();
    }
  }
}
