package io.tidewater.log.lead.order;

import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.life.JobEvent.Displace;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import java.util.Arrays;

/**
 * Makes dead letters of the jobs with an order key that no replica can read, as they would keep
 * their turns for ever.
 */
final class RuinedInLine {
  private static final int JOBS_PER_TICK = 256;

  private final ShardStore store;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private boolean reading;

  RuinedInLine(
      ShardStore store, Proposals proposals, Transitions transitions, HashRange hashRange) {
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
  }

  void tick() {
    if (reading || !store.hasDamage()) {
      return;
    }
    reading = true;
    long[] jobs =
        Arrays.stream(store.nextRuined(JOBS_PER_TICK))
            .filter(each -> store.cold().isInLine(each) || store.hot().contains(each))
            .toArray();
    new StoreReads(store)
        .find(
            jobs,
            found -> {
              reading = false;
              found.values().forEach(this::displace);
            });
  }

  private void displace(JobRef applied) {
    JobRef job = proposals.current(applied);
    if (job != null
        && job.isInLine()
        && !job.fillsSlot()
        && store.isRuined(job.sequence())
        && hashRange.serves(job.hash())) {
      transitions.apply(
          job, new Displace("damaged: no copy of it can be read, so its order key went on"));
    }
  }
}
