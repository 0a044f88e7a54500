package io.tidewater.log.lead.expiry;

import io.tidewater.log.lead.Janitor;
import io.tidewater.log.lead.LocalIds;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.life.JobEvent;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.protocol.Job;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Frees the payloads of {@link Ending} jobs where the disk needs the room, so that a purge frees it
 * however long their leases are. Each lease moves to an empty record, where it still fills its
 * slot. Its worker's report cannot find it there, so this spares the jobs whose slots or keys
 * others wait for. A concurrency, or the workers, bound their number.
 */
public final class EndingPayloads {
  /** An empty record would save too little on a shorter one. */
  private static final int RECORD_BYTES_MIN = 1_024;

  /** They may stay while the disk has room for so many times as much. */
  private static final int ROOM_FACTOR = 16;

  private final ShardStore store;
  private final Proposals proposals;
  private final Transitions transitions;
  private final Supplier<Policies> policies;
  private final LocalIds ids;
  private final Janitor janitor;

  public EndingPayloads(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      Supplier<Policies> policies,
      LocalIds ids) {
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.policies = policies;
    this.ids = ids;
    janitor =
        new Janitor(store, proposals, Sequences.Kind.ENDING, this::isWaste, this::free, false);
  }

  public void tick() {
    Tally all = store.hot().lanes().total().plus(store.cold().total());
    if (!store.storage().space().canWrite(ROOM_FACTOR * (all.bytes() - all.jobBytes()))) {
      janitor.tick(() -> {});
    }
  }

  private boolean isWaste(JobRef job) {
    return job.isEnding()
        && job.length() >= RECORD_BYTES_MIN
        && job.state().lease() != null
        && !job.isInLine()
        && proposals.owns(job.hash())
        && !proposals.isChanging(job.sequence())
        && !policies.get().isLimited(job);
  }

  private void free(JobRef job) {
    String queue = job.name().queue();
    long at = job.enqueuedAtMillis();
    proposals.restore(
        new Job(ids.newIn(queue), queue, job.name().type(), at, at, Map.of(), new byte[0]),
        job.state());
    transitions.apply(job, new JobEvent.Discard());
  }
}
