package io.tidewater.log.lead.batches;

import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.batch.BatchState;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Finds the final jobs that need a roll call though no part prompts one. It keeps a bit for each.
 * Those that have just changed go first, and the others at a pace that a backlog cannot raise.
 */
final class CallFinder {
  private static final int JOBS_PER_READ = 4_096;
  private static final int POLLS_PER_TURN = 32;
  private static final long TURN_MILLIS = 100;

  /** Between two polls of one job, at the least. */
  private static final long ROUND_MILLIS = 5_000;

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final RollCalls calls;
  private final Clock clock;
  private final SequenceBits changed;
  private SequenceBits thisRound = new SequenceBits();
  private SequenceBits nextRound = new SequenceBits();
  private long walkedBelow;
  private boolean walksAgain;
  private long recoveredAtMillis;
  private long turnAtMillis = Long.MIN_VALUE;
  private long roundAtMillis = Long.MIN_VALUE;
  private int reading;

  CallFinder(
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      RollCalls calls,
      SequenceBits changed,
      Clock clock) {
    this.store = store;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.calls = calls;
    this.changed = changed;
    this.clock = clock;
    reads = new StoreReads(store);
    recoveredAtMillis = proposals.notes().recovered().atMillis();
  }

  /** Has it look at every final job once more, as it does for a new leader. */
  void walkAgain() {
    walksAgain = true;
  }

  void flush() {
    if (reading == 0 && !changed.isEmpty() && calls.room() > 0) {
      review(changed.take(calls.room()), /* isPoll= */ false);
    }
  }

  void tick() {
    long now = clock.monotonicMillis();
    if (reading > 0 || now < turnAtMillis) {
      return;
    }
    turnAtMillis = now + TURN_MILLIS;
    walkOn();
    if (thisRound.isEmpty() && !nextRound.isEmpty() && now >= roundAtMillis) {
      roundAtMillis = now + ROUND_MILLIS;
      thisRound = nextRound;
      nextRound = new SequenceBits();
    }
    if (!thisRound.isEmpty() && calls.room() >= POLLS_PER_TURN) {
      review(thisRound.take(POLLS_PER_TURN), /* isPoll= */ true);
    }
  }

  private void walkOn() {
    long recoveredNow = proposals.notes().recovered().atMillis();
    walksAgain |= recoveredNow != recoveredAtMillis;
    recoveredAtMillis = recoveredNow;
    if (walkedBelow == Long.MAX_VALUE && walksAgain) {
      walksAgain = false;
      walkedBelow = 0;
    }
    if (walkedBelow == Long.MAX_VALUE) {
      return;
    }
    long[] listed =
        new Sequences(store)
            .list(Sequences.Kind.EXPIRING, walkedBelow, Long.MAX_VALUE, JOBS_PER_READ);
    walkedBelow = listed.length < JOBS_PER_READ ? Long.MAX_VALUE : listed[listed.length - 1] + 1;
    read(
        listed,
        (job, need) -> (need == CallNeed.CHECK_FAILED ? changed : thisRound).add(job.sequence()));
  }

  private void review(long[] sequences, boolean isPoll) {
    read(
        sequences,
        (job, need) -> {
          boolean isPolled = need == CallNeed.LATER || need == CallNeed.FIND_MISSING;
          if (isPolled) {
            nextRound.add(job.sequence());
          }
          if (need != CallNeed.LATER && (isPoll || !isPolled)) {
            BatchState state = Objects.requireNonNull(job.facts().state());
            calls.begin(state.batch().handle(job.name().queue(), job.hash()));
          }
        });
  }

  /** Gives those that have any need. */
  private void read(long[] sequences, BiConsumer<JobRef, CallNeed> action) {
    reading++;
    reads.find(
        sequences,
        found -> {
          reading--;
          for (JobRef applied : found.values()) {
            JobRef job = proposals.current(applied);
            if (job != null && hashRange.serves(job.hash())) {
              CallNeed need = CallNeed.of(job, proposals.notes().recovered(), clock.wallMillis());
              if (need != CallNeed.NONE) {
                action.accept(job, need);
              }
            }
          }
        });
  }
}
