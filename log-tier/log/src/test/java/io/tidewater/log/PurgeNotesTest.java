package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard tells the jobs that were purged from those that ran, for a merge that offers both. */
class PurgeNotesTest {
  private final ShardUser user = new ShardUser(new LogCluster(1, 64_000_000));
  private final LogCluster cluster = user.cluster;
  private long serial;

  @BeforeEach
  void letTheShardOpen() {
    cluster.world.runFor(1_000);
  }

  private void offer(List<JobView> jobs, long sinceMillis) {
    for (JobView job : jobs) {
      long[] own = {++serial};
      cluster.ask(
          job.job().id(),
          shard ->
              new ShardRequest.Restore(
                  1, shard, 9, own[0], own, List.of(job), sinceMillis, null, null));
    }
  }

  @Test
  void onlyWhatWasRemovedSinceTheRestoreComesBack() {
    for (String id : List.of("ran", "died", "purged")) {
      user.enqueue(id, id);
      cluster.world.runFor(5);
    }
    List<JobView> backup = user.sweep(Operation.EXPORT, ALL);
    user.run("ran", Action.COMPLETE);
    user.run("died", Action.FAIL_PERMANENTLY);
    user.sweep(Operation.DELETE_DEAD, ALL);
    user.sweep(Operation.PURGE, ALL);
    long restoredAt = backup.getLast().job().enqueuedAtMillis() + 1;

    offer(backup, restoredAt + 60_000);
    assertThat(user.contents()).isEmpty();
    offer(backup, restoredAt);
    assertThat(user.contents()).containsExactly("died WAITING", "purged WAITING");
  }

  @Test
  void soDoesAJobThatWasRedrivenBeforeItsPurge() {
    user.enqueue("died", "died");
    user.run("died", Action.FAIL_PERMANENTLY);
    List<JobView> backup = user.sweep(Operation.EXPORT, ALL);
    long restoredAt = backup.getFirst().job().enqueuedAtMillis() + 500;
    cluster.world.runFor(1_000);
    user.sweep(Operation.REDRIVE, ALL);
    user.sweep(Operation.PURGE, ALL);

    offer(backup, restoredAt);

    assertThat(user.contents()).containsExactly("died DEAD");
  }

  @Test
  void purgesOfManyQueuesOutliveAFailoverAndASplit() {
    IntStream.range(0, 100).forEach(i -> cluster.enqueueIn("queue" + i, "job" + i));
    List<JobView> backup = user.sweep(Operation.EXPORT, ALL);
    user.sweep(Operation.PURGE, ALL);
    cluster.lead(2);
    cluster.startSplit();
    cluster.world.runFor(5_000);

    offer(backup, 0);

    assertThat(backup).allMatch(job -> cluster.lookUp(job.job().id()).size() == 1);
  }
}
