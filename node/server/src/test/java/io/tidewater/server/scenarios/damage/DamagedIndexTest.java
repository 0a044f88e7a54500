package io.tidewater.server.scenarios.damage;

import static io.tidewater.server.scenarios.OnlyCopy.ids;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Drive;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With one copy, a damaged index costs no job, and makes none. */
class DamagedIndexTest {
  private final OnlyCopy node = new OnlyCopy(1);
  private final List<String> ids = new ArrayList<>(ids("job", 600));

  @Test
  void theShardWaitsAndSaysWhyAndNoJobRunsUntilItIsRedriven() {
    node.save(ids);
    node.turnTheLogOver();
    node.loseIndex(true);
    node.world.runFor(60_000);
    assertThat(node.cluster.node(1).ready()).isFalse();
    assertThat(node.cluster.node(1).stats(false).replicas())
        .filteredOn(replica -> replica.shard() == 1)
        .singleElement()
        .extracting(NodeStats.Replica::trouble, STRING)
        .contains("node accept-risk 1 --yes", "damaged/1", "salvaged dead letters");

    node.acceptRisk();
    node.awaitRecovery();
    assertThat(node.drain()).isEmpty();

    node.redriveSalvaged();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  @ParameterizedTest(name = "to when there were {0} jobs")
  @ValueSource(ints = {0, 300})
  void anIndexThatHasGoneBackDeletesNoBacklog(int earlier) {
    node.save(ids.subList(0, earlier));
    Drive.Snapshot old = node.drive.snapshot();
    node.save(ids.subList(earlier, ids.size()));
    node.turnTheLogOver();
    startOn(old);
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void anIndexFromBeforeACompactionDeletesNoBacklog() {
    node.drive.refuseLinks();
    node.save(ids);
    node.turnTheLogOver();
    node.drive.setMaintenanceQueueMillis(5_000);
    for (int i = 0; i < 100; i++) {
      node.cluster.cancel(SmallCluster.QUEUE, ids.remove(i));
    }
    Drive.Snapshot old = node.drive.snapshot();
    List<String> files = node.drive.list("spill");
    node.drive.setMaintenanceQueueMillis(0);
    node.world.runFor(30_000);
    assertThat(node.drive.list("spill")).anyMatch(name -> !files.contains(name));
    startOn(old);
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  private void startOn(Drive.Snapshot index) {
    node.host.crash();
    node.drive.rollBackIndexTo(index);
    node.host.start();
    node.salvageAndRedrive();
  }

  @ParameterizedTest(name = "every {0} ms, and the old index can be read: {1}")
  @CsvSource({"200, true", "200, false", "30000, true", "30000, false"})
  void eachTickStillMakesExactlyOneJob(long everyMillis, boolean readable) {
    var job = new NewJob("", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, everyMillis, job);
    node.cluster.ask(1, new ControlRequest.PutSchedule(1, "bill", schedule));
    List<String> done = workFor(2 * everyMillis + 2_000);
    node.turnTheLogOver();
    node.host.crash();
    node.world.runFor(2 * everyMillis);
    node.loseIndex(readable);
    node.salvageAndRedrive();
    node.world.runFor(1_000);
    node.redriveSalvaged();
    done.addAll(workFor(2 * everyMillis + 2_000));

    long first = Instant.parse(done.getFirst().substring("bill@".length())).toEpochMilli();
    assertThat(done)
        .hasSizeGreaterThan(5)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, done.size())
                .mapToObj(i -> Schedule.jobIdOf("bill", first + i * everyMillis))
                .toList());
  }

  @Test
  void aTickOfTheOutageIsMadeThoughTheLogHasNeitherATickNorAJob() {
    long everyMillis = 120_000;
    node.world.runFor(everyMillis - node.host.wallMillis() % everyMillis + 1_000);
    long tickMillis = (node.host.wallMillis() / everyMillis + 1) * everyMillis;
    var job = new NewJob("", SmallCluster.QUEUE, "tick", 0, 0, Map.of(), new byte[1]);
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, everyMillis, job);
    node.cluster.ask(1, new ControlRequest.PutSchedule(1, "bill", schedule));
    node.save(ids("job", 1_500));
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 100, 1_000, 60_000);
    for (int failed = 0; failed < 1_500; ) {
      assertThat(node.host.wallMillis()).isLessThan(tickMillis);
      for (Delivery each : ((WorkerReply.Deliveries) node.cluster.ask(1, poll)).jobs()) {
        node.cluster.tellDispatcher(
            new Outcome(each.lease(), Outcome.Action.FAIL_PERMANENTLY, "x".repeat(2_000), 0));
        failed++;
      }
    }
    node.host.crash();
    node.world.runFor(everyMillis);
    node.loseIndex(false);
    node.salvageAndRedrive();
    node.world.runFor(1_000);
    node.redriveSalvaged();

    assertThat(node.drain()).containsOnlyOnce(Schedule.jobIdOf("bill", tickMillis));
  }

  @Test
  void aTickOfTheOutageIsKeptByAShardThatSharesItsLog() {
    assertThat(jobsOfAMissedTick(/* ownShardWrites= */ true)).hasSize(1);
  }

  @Test
  void aTickOfTheOutageIsKeptThoughOtherShardsHaveFilledTheLog() {
    assertThat(jobsOfAMissedTick(/* ownShardWrites= */ false)).hasSize(1);
  }

  /** A dead letter counts too. */
  private List<JobView> jobsOfAMissedTick(boolean ownShardWrites) {
    node.growUntilSplit();
    for (int other : List.of(2, 3)) {
      node.cluster.ask(1, new ControlRequest.SetDuty(1, other, ClusterMap.Duty.DRAINING));
    }
    node.world.await(
        "node 1 has every shard",
        () ->
            node.cluster.node(1).topology().map().shards().stream()
                .allMatch(shard -> shard.replicas().equals(List.of(1))),
        120_000);
    long everyMillis = 60_000;
    node.world.runFor(everyMillis - node.host.wallMillis() % everyMillis + 1_000);
    long tickMillis = (node.host.wallMillis() / everyMillis + 1) * everyMillis;
    String tick = Schedule.jobIdOf("bill", tickMillis);
    var job = new NewJob("", SmallCluster.QUEUE, "tick", 0, 0, Map.of(), new byte[1]);
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, everyMillis, job);
    node.cluster.ask(1, new ControlRequest.PutSchedule(1, "bill", schedule));
    ids.stream()
        .filter(id -> ownShardWrites || shardOf(id) != shardOf(tick))
        .limit(60)
        .forEach(id -> node.cluster.enqueue(id, "a", 60_000));
    assertThat(node.host.wallMillis()).isLessThan(tickMillis);
    node.host.crash();
    node.world.runFor(everyMillis);
    node.loseIndex(false);
    node.salvageAndRedrive();
    node.world.runFor(5_000);
    return node.cluster.lookUp(tick);
  }

  private int shardOf(String id) {
    return Objects.requireNonNull(node.cluster.node(1).topology().shardOf(JobKey.hashOf(id))).id();
  }

  private List<String> workFor(long millis) {
    List<String> done = new ArrayList<>();
    for (long end = node.world.nowMillis() + millis; node.world.nowMillis() < end; ) {
      done.addAll(node.work(100, 500));
      node.world.runFor(1);
    }
    return done;
  }

  @Test
  void aSalvageThatIsInterruptedBringsBackEachJobOnce() {
    node.save(ids.subList(0, 300));
    node.turnTheLogOver();
    node.drive.setMaintenanceQueueMillis(500);
    node.loseIndex(true);
    node.acceptRisk();
    node.world.await(
        "jobs are back",
        () ->
            node.cluster.node(1).stats(false).replicas().stream().anyMatch(each -> each.dead() > 0),
        20_000);
    List<String> done = new ArrayList<>(node.work(5, 400));
    assertThat(node.hasSetAside()).isTrue();
    node.host.crash();
    node.drive.setMaintenanceQueueMillis(0);
    node.host.start();
    node.awaitRecovery();
    node.redriveSalvaged();
    done.addAll(node.drain());
    assertThat(done).containsExactlyInAnyOrderElementsOf(ids.subList(0, 300));
  }

  @Test
  void aCompletionIsNotConfirmedForAJobThatWasSalvagedUnderAnotherKey() {
    node.save(ids.subList(0, 300));
    node.work(5, 1_000);
    LeaseToken lease = node.cluster.lease(60_000).getFirst();
    node.turnTheLogOver();
    node.loseIndex(true);
    node.salvageAndRedrive();
    assertThat(node.drain()).isNotEmpty();
    assertThat(node.cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE)))
        .isEqualTo(Outcome.Status.STALE);
  }

  @Test
  void aSalvagedShardCanSplitAndMove() {
    node.save(ids);
    node.loseIndex(true);
    node.salvageAndRedrive();
    node.growUntilSplit();
    node.moveEverythingAway();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  @ParameterizedTest(name = "in {0}, and the old index can be read: {1}")
  @CsvSource({"wal, true", "spill, true", "spill, false"})
  void aPayloadThatLooksLikeARecordNeverBecomesAJob(String folder, boolean readable)
      throws IOException {
    node.drive.refuseLinks();
    List<String> others = ids.subList(0, 20);
    node.save(others.subList(0, 10));
    node.save("carrier", "in front of " + recordOf("planted", 12) + recordOf("planted-too", 9_999));
    node.save(others.subList(10, 20));
    if (folder.equals("spill")) {
      node.turnTheLogOver();
    }
    node.host.crash();
    OnlyCopy.Place place = node.find(folder, "carrier");
    // Its length and its number are gone, as when a hole is punched there.
    node.drive.open(place.file()).write(place.offset() - 22, ByteBuffer.allocate(22));
    if (folder.equals("spill")) {
      node.loseIndex(readable);
    } else {
      node.host.start();
    }
    node.salvageAndRedrive();
    assertThat(node.cluster.lookUp("planted")).isEmpty();
    assertThat(node.cluster.lookUp("planted-too")).isEmpty();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(others);
  }

  private String recordOf(String id, long sequence) {
    long now = node.host.wallMillis();
    byte[] job =
        Codec.of(Job.class)
            .encode(new Job(id, SmallCluster.QUEUE, "a", now, now, Map.of(), new byte[9]));
    ByteBuffer record = ByteBuffer.allocate(16 + job.length);
    record.putInt(0).putInt(record.capacity()).putLong(sequence).put(job);
    record.putInt(0, Checksums.ofRest(record, 0, record.capacity()));
    return new String(record.array(), ISO_8859_1);
  }
}
