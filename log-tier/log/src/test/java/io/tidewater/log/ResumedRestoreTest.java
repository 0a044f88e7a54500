package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.ShardRequest.Restore;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore that is run again leaves out the jobs that have run, and no others. */
class ResumedRestoreTest {
  private final ShardUser user = new ShardUser();

  private static void send(LogCluster cluster, long run, int serial, @Nullable Long sinceMillis) {
    String id = "j" + serial;
    Job job = Job.of(ShardUser.job(id, id, 0), serial, serial);
    var view =
        new JobView(new JobKey(JobKey.hashOf(id), 0), job, JobView.State.WAITING, 0, serial, "");
    var part = new Restore.Part(7, true);
    cluster.ask(
        id,
        shard ->
            new Restore(
                serial,
                shard,
                run,
                1,
                new long[] {serial},
                List.of(view),
                sinceMillis,
                part,
                null));
  }

  @Test
  void aShardThatHasLostItsJobsTakesThemAgain() {
    send(user.cluster, 1, 1, null);
    user.cluster.host(1).crash();
    user.cluster.host(1).drive().wipe();
    user.cluster.host(1).start();
    user.cluster.world.runFor(3_000);
    Disasters.acceptRisk(user.cluster);

    send(user.cluster, 2, 1, 0L);

    assertThat(user.contents()).containsExactly("j1 WAITING");
  }

  @Test
  void aShardKnowsItsPlaceInAPartThroughAFailoverAndASplit() {
    LogCluster cluster = new LogCluster(1, 64_000_000);
    for (int serial = 1; serial <= 20; serial++) {
      send(cluster, 1, serial, null);
      cluster.complete("j" + serial);
    }
    cluster.lead(2);
    cluster.startSplit();
    cluster.world.runFor(5_000);

    IntStream.rangeClosed(1, 30).forEach(serial -> send(cluster, 2, serial, null));

    assertThat(IntStream.rangeClosed(1, 30).filter(i -> !cluster.lookUp("j" + i).isEmpty()))
        .isEqualTo(IntStream.rangeClosed(21, 30).boxed().toList());
  }

  @Test
  void aPurgedJobOfTheLastPartComesBack() {
    send(user.cluster, 1, 1, null);
    user.sweep(Operation.PURGE, ALL);

    send(user.cluster, 2, 1, null);

    assertThat(user.contents()).containsExactly("j1 WAITING");
  }

  @Test
  @ExpectedToFail(value = "resumed-restore-reruns-jobs", withExceptions = AssertionError.class)
  void aJobThatRanBetweenTwoPurgedOnesDoesNot() {
    IntStream.rangeClosed(1, 3).forEach(serial -> send(user.cluster, 1, serial, null));
    user.run("j2", Action.COMPLETE);
    user.sweep(Operation.PURGE, ALL);

    IntStream.rangeClosed(1, 3).forEach(serial -> send(user.cluster, 2, serial, null));

    assertThat(user.contents()).containsExactly("j1 WAITING", "j3 WAITING");
  }
}
