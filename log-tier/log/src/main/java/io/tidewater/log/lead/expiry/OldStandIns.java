package io.tidewater.log.lead.expiry;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Janitor;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * IDs that were remembered before cluster format 4 count against their queue's quota until this has
 * stored them again.
 */
public final class OldStandIns {
  private final Group group;
  private final ShardStore store;
  private final Proposals proposals;
  private final Supplier<Policies> policies;
  private final Janitor walk;
  private boolean hasWalked;

  public OldStandIns(
      Group group,
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      Supplier<Policies> policies) {
    this.group = group;
    this.store = store;
    this.proposals = proposals;
    this.policies = policies;
    Predicate<JobRef> isOld =
        job ->
            job.isStandIn()
                && !job.statusOrInitial().isFreeOfQueueQuota()
                && job.atMillis() != Remembered.UNTIL_RELEASED
                && hashRange.serves(job.hash())
                && !proposals.isChanging(job.sequence());
    walk =
        new Janitor(
            store, proposals, Sequences.Kind.REMEMBERED, isOld, proposals::storeAgain, false);
  }

  public void tick() {
    Changes.Range range = proposals.range();
    if (!hasWalked
        && range != null
        && range.seal() != null
        && store.hasRemembered()
        && !policies.get().queuesWithQuota().isEmpty()
        && proposals.hasRoomForJobs()
        && group.majorityRoom() == Room.AVAILABLE) {
      walk.tick(() -> hasWalked = true);
    }
  }
}
