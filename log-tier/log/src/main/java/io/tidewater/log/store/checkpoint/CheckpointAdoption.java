package io.tidewater.log.store.checkpoint;

import static io.tidewater.platform.Invariant.check;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreListener;
import io.tidewater.log.store.cold.ColdJobs;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.hot.HotJobs;
import io.tidewater.log.store.hot.HotJobs.HotJob;
import io.tidewater.log.store.index.SpillFile;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings memory in line with a checkpoint that is on disk, keeping what changed while it was
 * written.
 */
@SuppressWarnings("ReferenceEquality") // A changed job has a new JobRef.
final class CheckpointAdoption {
  private static final int STATUSES_PER_TURN = 512;
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointAdoption.class);

  private final ShardStore store;
  private final ColdJobs cold;
  private final CheckpointPlan plan;
  private final List<Long> looseWritten = new ArrayList<>();

  CheckpointAdoption(ShardStore store, CheckpointPlan plan) {
    this.store = store;
    this.plan = plan;
    cold = store.cold();
    plan.rewrite()
        .forEach(file -> looseWritten.addAll(store.loose().between(file.first(), file.last())));
    if (!plan.spill().isEmpty() && plan.links() == null) {
      looseWritten.addAll(
          store.loose().between(plan.spill().firstSequence(), plan.spill().lastSequence()));
    }
  }

  void adopt(CheckpointWriter written) {
    store.checkpointed(written.shardRow());
    store.noteDamaged(written.damaged());
    written.lanes().publish();
    plan.due().publish();
    plan.sqsCalls().adopt();
    for (CheckpointPlan.Touched touched : plan.touched()) {
      cold.swept(touched.file(), touched.copy(), store.nowMillis());
    }
    written.dropped().forEach(cold::remove);
    SpillFile rewritten = written.rewritten();
    if (rewritten != null) {
      LOG.debug(
          "shard {} rewrote {} files as one of {} bytes",
          store.shard(),
          plan.rewrite().size(),
          rewritten.bytes());
      SpillFile merged = rewritten.emptied(store.nowMillis());
      plan.rewrite().forEach(merged::absorb);
      store.readAhead().forget();
      cold.add(merged);
      cold.markDirty(merged);
      store.debt().settle(merged);
    }
    if (written.spilled() != null) {
      adoptSpilled(written.spilled());
    }
    Long fileSum = written.shardRow().fileSum();
    check(
        fileSum == null || fileSum == cold.fileSum(),
        "memory and the index list the same spills",
        store.shard());
  }

  private void adoptSpilled(SpillFile file) {
    LOG.debug("shard {} spilled {} jobs", store.shard(), plan.spill().size());
    file.markActive(store.nowMillis());
    cold.add(file);
    store.debt().settle(file);
    store.storage().kept().add(store.shard(), file);
    StoreListener listener = store.listener();
    if (listener != null) {
      plan.spill().forEachType(name -> listener.spillingPlain(name, file.last()));
    }
    HotJobs.Spilled spilled = store.hot().remove(plan.spill(), listener != null);
    spilled.finished().forEachOrderedLong(sequence -> cold.finish(file, sequence));
    for (HotJob job : spilled.changed()) {
      cold.setStatus(file, job.ref().sequence(), job.ref().statusOrInitial(), job.statusIndex());
      cold.putUnflushed(job.ref());
    }
    spilled.withStatus().forEach(this::evicted);
  }

  /**
   * Lets go of the statuses that the index now has, a few in each turn of this thread. Until then a
   * job is described twice, which does no harm.
   */
  void evictStatuses(int from, Runnable done) {
    int to = Math.min(plan.statuses().size(), from + STATUSES_PER_TURN);
    for (JobRef flushed : plan.statuses().subList(from, to)) {
      if (cold.unflushed().get(flushed.sequence()) == flushed) {
        cold.removeUnflushed(flushed.sequence());
        evicted(flushed);
      }
    }
    if (to == plan.statuses().size()) {
      done.run();
    } else {
      store.storage().platform().background().later(() -> evictStatuses(to, done));
    }
  }

  void forgetLooseRecords() {
    looseWritten.forEach(store.loose()::remove);
  }

  private void evicted(JobRef job) {
    if (store.listener() != null) {
      store.listener().evicted(job);
    }
  }
}
