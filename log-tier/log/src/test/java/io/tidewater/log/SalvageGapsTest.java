package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.world.Host;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard goes on before it has heard all that the old files know. */
class SalvageGapsTest {
  @Test
  @ExpectedToFail(value = "late-files-rerun-finished-jobs", withExceptions = AssertionError.class)
  void aFinishedJobStaysAwayThoughTheNodesThatKnowAreSlowToAnswer() {
    LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
    cluster.enqueueBacklog("", 4_200);
    new ShardUser(cluster).enqueue("doc", "");
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    cluster.complete("doc");
    cluster.enqueueBacklog("a-job-that-takes-the-log-past-all-else-", 700);
    cluster.hosts.subList(0, 2).forEach(Disasters::loseIndex);
    cluster.hosts.forEach(Host::start);
    long answersAtMillis = cluster.world.nowMillis() + 10_000;
    cluster
        .world
        .network()
        .tap((from, to, sent) ->
            from == to
                || !(sent instanceof LogMessage.FinishAnswer)
                || cluster.world.nowMillis() >= answersAtMillis);

    Disasters.salvage(cluster);

    assertThat(cluster.lookUp("doc")).isEmpty();
  }
}
