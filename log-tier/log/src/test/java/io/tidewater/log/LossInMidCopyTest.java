package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard gives out again, after a loss, the numbers of jobs that were being copied from it. */
class LossInMidCopyTest {
  private LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
  private boolean holdsCopies = true;

  private List<String> save(String prefix, int count) {
    cluster.enqueueBacklog(prefix, count);
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  /** A batch goes to one shard. */
  private List<String> saveSingly(String prefix, int count) {
    List<String> ids = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    ids.forEach(cluster::enqueue);
    return ids;
  }

  private Drive.Snapshot diskOf(int node) {
    cluster.world.runFor(1_000);
    cluster.host(node).crash();
    Drive.Snapshot disk = cluster.host(node).drive().snapshot();
    cluster.host(node).start();
    cluster.world.runFor(1_000);
    return disk;
  }

  private void acceptLoss() {
    cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
    cluster.world.runFor(5_000);
  }

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aReplicaThatWasCatchingUpHasEveryLaterJob(boolean restarts) {
    save("a", 20);
    Drive.Snapshot early = diskOf(3);
    save("a-job-of-two-kilobytes-", 1_500);
    cluster.host(2).crash();
    cluster.host(2).drive().wipe();
    letNodeTwoFetchNearlyAll();
    (restarts ? List.of(1, 2, 3) : List.of(1, 3)).forEach(node -> cluster.host(node).crash());
    cluster.host(1).drive().wipe();
    cluster.host(3).drive().rollBackTo(early);

    checkThatNodeTwoGetsEveryJobAfterTheLoss();
  }

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aReplicaThatWasAheadOfItsOwnLogHasEveryLaterJob(boolean restarts) {
    loseThreeOfFiveWhileNodeTwoIsAheadOfItsLog(restarts);
    checkThatNodeTwoGetsEveryJobAfterTheLoss();
  }

  @Test
  void aRestartedReplicaThatWasAheadOfItsLogCatchesUpWithEveryLaterJob() {
    checkThatARestartedReplicaCatchesUp();
  }

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aSurvivorThatWasAheadOfItsLogLeavesEveryReplicaWithEveryJob(boolean restarts) {
    List<String> saved = new ArrayList<>(save("a", 20));
    cluster.world.runFor(1_000);
    cluster.host(2).crash();
    save("a-job-of-two-kilobytes-", 1_500);
    cluster.world.runFor(10_000);
    letNodeTwoFetchNearlyAll();
    long fetched = cluster.jobsOn(2);
    if (restarts) {
      cluster.host(2).crash();
    }
    for (int node : List.of(1, 3)) {
      cluster.host(node).crash();
      cluster.host(node).drive().wipe();
    }
    holdsCopies = false;
    acceptLoss();
    saved.addAll(save("later", 50));
    cluster.world.runFor(20_000);

    for (int node : List.of(1, 2, 3)) {
      cluster.lead(node);
      assertThat(saved).filteredOn(id -> cluster.lookUp(id).isEmpty()).isEmpty();
      assertThat(cluster.jobsOn(node)).isEqualTo(cluster.jobsOn(2));
      assertThat(cluster.jobsOn(node)).isGreaterThan(fetched / 2);
    }
  }

  @Test
  void twoSurvivorsThatWereEachAheadInOneShardDoNotWaitForEachOther() {
    cluster = Disasters.cluster(1, 1, 2, 3, 4, 5);
    cluster.startSplit();
    cluster.world.runFor(5_000);
    List<String> saved = saveSingly("a", 20);
    // Node 2 gets on in shard 1 alone, and node 3 in shard 2.
    cluster
        .world
        .network()
        .tap((_, to, message) ->
            !holdsCopies
                || switch (message) {
                  case ConsensusMessage.Replication batch ->
                      batch.messages().stream().anyMatch(each -> to != 4 - each.group());
                  case LogMessage.Page page -> to == page.shard() + 1 && page.ending() == null;
                  default -> true;
                });
    saveSingly("b", 20);
    cluster.world.runFor(1_000);
    List.of(2, 3).forEach(node -> cluster.host(node).crash());
    saveSingly("a-job-of-two-kilobytes-", 1_500);
    cluster.world.runFor(10_000);
    List.of(2, 3).forEach(node -> cluster.host(node).start());
    cluster.world.runFor(10_000);
    assertThat(List.of(2, 3)).allMatch(node -> cluster.jobsOn(node) > 100);
    for (int node : List.of(1, 4, 5)) {
      cluster.host(node).crash();
      cluster.host(node).drive().wipe();
    }
    holdsCopies = false;
    acceptLoss();
    cluster.hosts.forEach(host -> host.execute(node -> node.consensus.acceptRisk(2)));
    cluster.world.runFor(25_000);
    assertThat(saved).filteredOn(id -> cluster.lookUp(id).isEmpty()).isEmpty();
    assertThat(cluster.jobsOn(1)).isGreaterThan(1_000);
  }

  private void checkThatARestartedReplicaCatchesUp() {
    loseThreeOfFiveWhileNodeTwoIsAheadOfItsLog(true);
    holdsCopies = false;
    acceptLoss();
    cluster.world.runFor(10_000);
    cluster.host(2).crash();
    List<String> later = save("a-later-job-of-two-kilobytes-", 1_500);
    cluster.world.runFor(10_000);
    // With the salvaged jobs it would be full, and a full node is not handed the lead.
    cluster.quotaBytes *= 2;
    cluster.host(2).start();

    checkThatNodeTwoHas(later);
  }

  private void loseThreeOfFiveWhileNodeTwoIsAheadOfItsLog(boolean restarts) {
    cluster = Disasters.cluster(1, 1, 2, 3, 4, 5);
    for (int node : List.of(2, 3)) {
      save("before-crash-" + node + "-", 20);
      cluster.world.runFor(1_000);
      cluster.host(node).crash();
    }
    save("a-job-of-two-kilobytes-", 1_500);
    cluster.world.runFor(10_000);
    letNodeTwoFetchNearlyAll();
    if (restarts) {
      cluster.host(2).crash();
    }
    for (int node : List.of(1, 4, 5)) {
      cluster.host(node).crash();
      cluster.host(node).drive().wipe();
    }
  }

  private void letNodeTwoFetchNearlyAll() {
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(holdsCopies && message instanceof LogMessage.Page page && page.ending() != null));
    cluster.host(2).start();
    cluster.world.runFor(10_000);
    assertThat(cluster.jobsOn(2)).isGreaterThan(100);
  }

  private void checkThatNodeTwoGetsEveryJobAfterTheLoss() {
    holdsCopies = false;
    acceptLoss();
    checkThatNodeTwoHas(save("later", 50));
  }

  private void checkThatNodeTwoHas(List<String> later) {
    cluster.world.runFor(10_000);
    cluster.lead(2);

    assertThat(later).filteredOn(id -> cluster.lookUp(id).isEmpty()).isEmpty();
  }

  @Test
  void aChildWithCopiesFromBeforeALossTakesNoRange() {
    save("a", 20);
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(holdsCopies && message instanceof LogMessage.PageRequest ask && ask.giveAway()));
    cluster.startSplit();
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.subList(0, 2).forEach(host -> host.drive().wipe());
    acceptLoss();
    holdsCopies = false;
    cluster.hosts.forEach(host -> host.execute(node -> node.consensus.acceptRisk(2)));
    cluster.world.runFor(5_000);

    assertThat(cluster.hosts).flatMap(host -> host.program().log.finishedSplits()).isEmpty();
    assertThat(cluster.hosts).flatMap(host -> host.program().log.calledOffSplits()).contains(2);
  }
}
