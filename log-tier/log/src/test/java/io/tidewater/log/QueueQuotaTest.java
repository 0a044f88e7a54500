package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueQuotaTest {
  private final LogCluster cluster = new LogCluster(1, 4_000_000);

  @Test
  void rememberedIdsDoNotFillAQueuesQuota() {
    limitTo(5_000);
    passThrough("rare", 200);
  }

  @Test
  void jobsGetTheWholeQuotaBesideRememberedIdsThatWereSpilled() {
    limitTo(20_000);
    passThrough("rare", 200);
    IntStream.range(0, 500).forEach(i -> cluster.enqueueIn("other", "push" + i));
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(2);
    assertThat(savedOf(batchOf(100, 1_000, 0))).isBetween(18L, 20L);
  }

  @Test
  void idsRememberedBeforeFormatFourDoNotFillAQueuesQuota() {
    rememberAsFormatThreeDid(200);
    limitTo(5_000);
    passThrough("rare-later", 1);
  }

  @Test
  void spilledIdsFromBeforeFormatFourLeaveTheQuotaAndAreStillRemembered() {
    rememberAsFormatThreeDid(200);
    IntStream.range(0, 500).forEach(i -> cluster.enqueueIn("other", "push" + i));
    cluster.world.runFor(3_000);
    limitTo(20_000);
    cluster.world.runFor(4_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(2);
    cluster.world.runFor(4_000);
    assertThat(cluster.enqueue("rare7")).isEqualTo(EnqueueResult.Status.DUPLICATE);
    assertThat(savedOf(batchOf(100, 1_000, 0))).isBetween(18L, 20L);
  }

  @ParameterizedTest(name = "payloads of {0} bytes, and the rest in headers")
  @ValueSource(ints = {0, 1_000})
  void oneBatchPassesAQueuesQuotaByAJobAtMost(int payloadBytes) {
    limitTo(20_000);
    assertThat(savedOf(batchOf(100, payloadBytes, 1_000 - payloadBytes))).isBetween(18L, 20L);
  }

  @Test
  void jobsCountWhileTheirCommitIsSlow() {
    limitTo(20_000);
    List<Host<LogNode>> followers = List.of(cluster.host(2), cluster.host(3));
    followers.forEach(Host::pause);
    Link client = cluster.host(1).connect(_ -> {});
    List<NewJob> jobs = batchOf(30, 1_000, 0);
    client.send(requestOf(1, jobs.subList(0, 15)));
    cluster.world.runFor(250);
    client.send(requestOf(2, jobs.subList(15, 30)));
    cluster.world.runFor(20);
    followers.forEach(Host::resume);
    cluster.world.runFor(1_000);
    assertThat(cluster.unfinishedOn(1)).isBetween(18L, 20L);
  }

  @Test
  void jobsWhoseIdsFallOnOneShardGetTheWholeQuota() {
    cluster.enqueueIn("other", "first");
    cluster.startSplit();
    for (int i = 0; i < 100; i++) {
      cluster.enqueueIn("other", "during" + i);
      cluster.world.runFor(50);
    }
    limitTo(20_000);
    IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "job" + i)
        .filter(id -> JobKey.hashOf(id) < Long.MAX_VALUE / 2)
        .limit(15)
        .forEach(id ->
            assertThat(cluster.enqueue(jobOf(id, 1_000, 0))).isEqualTo(EnqueueResult.Status.SAVED));
  }

  @Test
  void orderedJobsPassItByAJobAtMost() {
    limitTo(20_000);

    long saved =
        savedOf(
            IntStream.range(100, 600)
                .mapToObj(i -> jobOf(new OrderedId("key", "job" + i).toString(), 0, 0))
                .toList());

    cluster.world.runFor(3_000);
    long bytes = Objects.requireNonNull(cluster.host(1).program().leader).store().ownedBytes();
    assertThat(bytes).isBetween(20_000L, 20_000 + bytes / saved);
  }

  @ParameterizedTest(name = "behind {0} other jobs")
  @ValueSource(ints = {0, 500})
  void replacedPayloadsDoNotFillAQueuesQuota(int others) {
    limitTo(20_000);
    IntStream.range(0, 5).forEach(i -> cluster.enqueue(jobOf("edited" + i, 2_500, 0)));
    IntStream.range(0, others).forEach(i -> cluster.enqueueIn("other", "push" + i));
    IntStream.range(0, 5)
        .forEach(i -> cluster.enqueue(jobOf("edited" + i, 1_000, 0).withOptions(0, true)));
    new ShardUser(cluster).run("edited0", Outcome.Action.FAIL_PERMANENTLY);
    cluster.world.runFor(3_000);
    cluster.lead(2);

    assertThat(savedOf(batchOf(100, 1_000, 0))).isBetween(13L, 15L);
  }

  private void limitTo(long bytes) {
    Policy policy = Policy.EMPTY.withQueueQuota(bytes).withRemember(86_400_000L);
    cluster.setPolicies(Map.of(new TypeName("q", "*"), policy));
    cluster.world.runFor(250);
  }

  /** With no quota yet, so that the leader leaves these stand-ins as they are. */
  private void rememberAsFormatThreeDid(int count) {
    cluster.rememberRareIdsFor(86_400_000L);
    for (int i = 0; i < count; i++) {
      cluster.enqueue("rare" + i);
      cluster.complete("rare" + i);
      storeStandInsAsOld();
    }
    var store = Objects.requireNonNull(cluster.host(1).program().leader).store();
    assertThat(store.bytesOf("q").orElseThrow()).isGreaterThan(5_000);
  }

  private void storeStandInsAsOld() {
    cluster
        .host(1)
        .execute(node -> {
          ShardLeader leader = Objects.requireNonNull(node.leader);
          List<JobRef> old = new ArrayList<>();
          leader
              .store()
              .forEachResident(job ->
                  old.add(
                      job.with(Records.with(Status.class, job.statusOrInitial(), "leaseId", 0L))));
          long next = leader.store().nextSequence();
          leader.proposeImport(
              List.of(), new Changes(old, new long[0], List.of(), List.of(), null, next), () -> {});
        });
    cluster.world.runFor(250);
  }

  private void passThrough(String prefix, int count) {
    for (int i = 0; i < count; i++) {
      assertThat(cluster.enqueue(prefix + i)).as("job %d", i).isEqualTo(EnqueueResult.Status.SAVED);
      cluster.complete(prefix + i);
      cluster.world.runFor(250);
    }
  }

  private static List<NewJob> batchOf(int count, int payloadBytes, int headerChars) {
    return IntStream.range(0, count)
        .mapToObj(i -> jobOf("job" + i, payloadBytes, headerChars))
        .toList();
  }

  private static NewJob jobOf(String id, int payloadBytes, int headerChars) {
    return new NewJob(
        id, "q", "rare", 0, 0, Map.of("h", "v".repeat(headerChars)), new byte[payloadBytes]);
  }

  private static ShardRequest requestOf(long number, List<NewJob> jobs) {
    long[] serials = LongStream.rangeClosed(1, jobs.size()).toArray();
    return new ShardRequest.Enqueue(number, 1, 100 + number, 1, serials, jobs);
  }

  private long savedOf(List<NewJob> jobs) {
    var reply = (ShardReply.Enqueued) cluster.ask("", _ -> requestOf(1, jobs));
    return reply.results().stream()
        .filter(result -> result.status() == EnqueueResult.Status.SAVED)
        .count();
  }
}
