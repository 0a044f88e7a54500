package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBoundTest {
  private static final long SMALLEST = 8_000_000;

  @Test
  void theLargestJobsDrainFromHundredsOfShardsInTheSmallestMemory() {
    var rig = new Rig(1, SMALLEST, 1, 300);
    new FakeWorker(rig, List.of(), 16, false, FakeWorker.sleeping(rig, 5));
    List<FakeJob> jobs = enqueue(rig, 1_000, 50, Limits.PAYLOAD_BYTES_MAX);
    rig.runMillis(10_000);
    assertThat(jobs).allMatch(job -> job.finished && job.starts == 1);
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(SMALLEST);
  }

  @Test
  void jobsThatCannotStartDoNotKeepOutThoseThatCan() {
    var rig = new Rig(1, SMALLEST, 1, 3);
    List<String> stuckTypes = IntStream.range(0, 200).mapToObj(i -> "type" + i).toList();
    new FakeWorker(rig, stuckTypes, 1, false, (_, _) -> {});
    new FakeWorker(rig, List.of("mail"), 4, false, FakeWorker.sleeping(rig, 1));
    enqueue(rig, 2_000, 200, 500_000);
    rig.runMillis(2_000);
    FakeJob job = rig.shards.getFirst().enqueue("mail", Limits.PAYLOAD_BYTES_MAX, 0);
    rig.runMillis(500);
    assertThat(job.finished).isTrue();
  }

  @Test
  void workersThatReadNothingDoNotStopTheOthers() {
    var rig = new Rig(1, SMALLEST, 1, 3);
    for (int i = 0; i < 20; i++) {
      var stuck = new Probe(rig);
      stuck.link.stuck = true;
      stuck.subscribe(1_000);
    }
    rig.setPolicy("*", Policies.leaseMillis(2_000));
    new FakeWorker(rig, List.of(), 4, false, FakeWorker.sleeping(rig, 1));
    List<FakeJob> jobs = enqueue(rig, 2_000, 5, 200_000);
    rig.runMillis(15_000);
    assertThat(jobs).allMatch(job -> job.finished);
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(SMALLEST);
  }

  @Test
  void moreTypesThanMemoryCanListAllDrain() {
    var rig = new Rig(1, SMALLEST, 1, 2);
    List<FakeJob> jobs = enqueue(rig, 30_000, 30_000, 100);
    rig.runMillis(1_000);
    new FakeWorker(rig, List.of(), 200, false, FakeWorker.sleeping(rig, 1));
    rig.runMillis(40_000);
    assertThat(jobs).allMatch(job -> job.finished && job.starts == 1);
  }

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {3, 29})
  void aNewTypeIsOfferedAtOnceThoughSessionsAndIdleTypesFillTheRecords(int shards) {
    var rig = new Rig(1, 64_000, 1, shards);
    new FakeWorker(rig, List.of(), 4, false, FakeWorker.sleeping(rig, 1));
    rig.runMillis(10);
    for (int i = 0; i < 200; i++) {
      FakeJob job = rig.shards.getFirst().enqueue("type" + i, 100, 0);
      rig.runMillis(10);
      assertThat(job.finished).as("job %d has finished", i).isTrue();
    }
  }

  @Test
  void aDispatcherThatIsShortOfRecordsStillCallsTheOnlyWorkerOfAWideQueue() {
    var rig = new Rig(1, 64_000, 3, 87);
    new FakeWorker(rig, List.of(), 4, false, FakeWorker.sleeping(rig, 1));
    rig.runMillis(1_000);

    for (FakeShard shard : List.copyOf(rig.shards.subList(0, 6))) {
      FakeJob job = shard.enqueue("type" + rig.now, 100, 0);
      rig.runMillis(2_000);
      assertThat(job.finished).isTrue();
    }
  }

  @Test
  void queuesThatHaveNoWorkerKeepNoWorkerOut() {
    assertThat(workersAdmittedBesideQueuesOf(1))
        .isEqualTo(workersAdmittedBesideQueuesOf(0))
        .isBetween(1L, 99L);
  }

  private static long workersAdmittedBesideQueuesOf(int waitingJobs) {
    var rig = new Rig(1, 64_000, 1, 1);
    for (int id = 2; id < 10; id++) {
      var shard = new FakeShard(rig, id, rig.node(1), "unserved" + id);
      rig.shards.add(shard);
      IntStream.range(0, waitingJobs).forEach(_ -> shard.enqueue("type", 100, 0));
    }
    rig.runMillis(1_000);
    List<Probe> workers = probes(rig, 100);
    workers.forEach(worker -> worker.subscribe(1));
    rig.runMillis(10);
    return workers.stream().filter(worker -> worker.replies.isEmpty()).count();
  }

  @Test
  void longLeasesCanFillMostOfTheMemoryPastAJobThatNoLongerFits() {
    var rig = new Rig(1, SMALLEST, 1, 3);
    var worker = new FakeWorker(rig, List.of(), 100_000, false, (_, _) -> {});
    enqueue(rig, 26_000, 3, 100);
    rig.runMillis(10_000);
    rig.shards.getFirst().enqueue("video", Limits.PAYLOAD_BYTES_MAX, 0);
    enqueue(rig, 500, 3, 100);
    rig.runMillis(5_000);
    assertThat(worker.started).isGreaterThanOrEqualTo(26_500);
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(SMALLEST);
  }

  @Test
  void workersWithEqualListsOfTypesShareOne() {
    var rig = new Rig(1, SMALLEST, 1, 1);
    List<String> types = IntStream.range(0, 4_000).mapToObj(i -> "type" + i).toList();
    List<Probe> workers = probes(rig, 3_000);
    workers.forEach(worker -> worker.subscribe(4, new ArrayList<>(types), List.of()));
    rig.runMillis(10);
    assertThat(workers).allMatch(worker -> worker.replies.isEmpty());
  }

  /** Every byte that was taken is given back, whatever happened on the way. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void nothingIsLeftOnceShardsAndWorkersHaveGone(long seed) {
    var rig = new Rig(seed, seed % 2 == 0 ? 64_000 : SMALLEST, 1, 4);
    rig.setPolicy("*", Policies.leaseMillis(1_500));
    List<Probe> workers = probes(rig, 4);
    workers.forEach(worker -> worker.subscribe(3));
    var actions = Outcome.Action.values();
    for (int step = 0; step < 3_000; step++) {
      FakeShard shard = rig.shards.get(rig.random.nextInt(4));
      Probe worker = workers.get(rig.random.nextInt(4));
      shard.enqueue("type" + rig.random.nextInt(20), rig.random.nextInt(3_000), 0);
      if (!worker.leases.isEmpty()) {
        var lease = worker.leases.get(rig.random.nextInt(worker.leases.size()));
        var action = actions[rig.random.nextInt(actions.length - 1)];
        worker.report(new Outcome(lease, action, "e".repeat(step), 900));
        // A lease that is dropped unfinished fills its slot for good, so that is left for the end.
        boolean mayDrop = action != Outcome.Action.EXTEND || step > 2_000;
        worker.leases.removeIf(held -> mayDrop && held.equals(lease) && rig.random.nextBoolean());
      }
      switch (rig.random.nextInt(200)) {
        case 0 -> shard.cut = true;
        case 1, 2, 3, 4 -> {
          shard.cut = false;
          shard.epoch += rig.random.nextInt(2);
          shard.openRound();
        }
        case 5 -> rig.node(1).pauseMillis(700);
        case 6, 7, 8 -> worker.poll(2, 100);
        default -> {}
      }
      rig.runMillis(5);
    }
    assertThat(workers).allMatch(worker -> worker.messagesWithJobs > 20);
    workers.forEach(worker -> worker.link.close());
    rig.shards.forEach(shard -> shard.cut = true);
    rig.runMillis(40_000);
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(rig.memoryBytes);
    assertThat(rig.node(1).dispatcher.usedBytes()).isZero();
  }

  private static List<Probe> probes(Rig rig, int count) {
    return IntStream.range(0, count).mapToObj(_ -> new Probe(rig)).toList();
  }

  private static List<FakeJob> enqueue(Rig rig, int count, int types, int payloadBytes) {
    rig.runMillis(10);
    return IntStream.range(0, count)
        .mapToObj(i ->
            rig.shards
                .get(rig.random.nextInt(rig.shards.size()))
                .enqueue("type" + i % types, payloadBytes, 0))
        .toList();
  }
}
