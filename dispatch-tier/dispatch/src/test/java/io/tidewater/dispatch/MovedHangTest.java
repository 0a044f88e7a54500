package io.tidewater.dispatch;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.message.WorkerRequest.LongJobs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A dispatcher takes over workers whose slots are held by jobs that it did not start. */
class MovedHangTest {
  private static final String HUNG = "hung";
  private static final String HEALTHY = "healthy";

  private final Rig rig = new Rig(1, 4 << 20, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final FakeLink link = new FakeLink(rig, rig.node(1), this::runHealthyJobs);
  private long hungStarts;

  @Test
  void aDispatcherThatTakesOverAHungTypeKeepsTheReserveFromIt() {
    oldBacklogOf(HUNG);
    List<LeaseToken> busy =
        LongStream.range(1_000, 1_030)
            .mapToObj(n -> new LeaseToken(new JobKey(1, n), 1, 2, n))
            .toList();
    Map<Long, String> types = busy.stream().collect(toMap(LeaseToken::leaseId, _ -> HUNG));
    link.request(
        new WorkerRequest.Subscribe(
            1, Rig.QUEUE, List.of(), 32, 3_600_000, busy, null, null, types, null));
    rig.runMillis(1_000);

    assertAHealthyJobStarts();
    assertThat(hungStarts).isZero();
  }

  @ParameterizedTest(name = "{0} slots")
  @ValueSource(ints = {16, 32, 160})
  void aHealthyBacklogThatWaitedThroughTheFailoverIsNotTakenForHung(int slots) {
    subscribe(slots, Map.of(HUNG, slots - slots / 16));
    shard.cut = true;
    oldBacklogOf(HUNG);
    List<FakeJob> healthy = oldBacklogOf(HEALTHY);
    shard.cut = false;
    rig.runMillis(15_000);

    assertThat(healthy).allMatch(job -> job.finished);
  }

  @Test
  void aHealthyTypeWithAFewStragglersIsNotTakenForHung() {
    oldBacklogOf(HUNG);
    subscribe(160, Map.of(HUNG, 144, HEALTHY, 6));
    rig.runMillis(1_000);

    assertAHealthyJobStarts();
  }

  @Test
  void aLoneTypeGetsEverySlotOnceTheOthersJobsHaveEnded() {
    oldBacklogOf(HUNG);
    subscribe(32, Map.of(HUNG, 30));
    rig.runMillis(1_000);
    subscribe(32, Map.of());
    rig.runMillis(1_000);

    assertThat(hungStarts).isEqualTo(32);
  }

  @Test
  void hungJobsThatAreCancelledStillCountWhileTheyHoldTheirSlots() {
    subscribe(32, Map.of());
    assertAHealthyJobStarts();
    List<FakeJob> running = new ArrayList<>(oldBacklogOf(HUNG));
    rig.runMillis(30_000);
    running.subList((int) hungStarts, running.size()).clear();
    running.forEach(shard::cancel);
    rig.runMillis(30_000);

    assertAHealthyJobStarts();
    assertThat(hungStarts).isPositive().isEqualTo(running.size());
  }

  /** A poll says nothing of the jobs that its worker, or any other, is running. */
  @Test
  void pollersKeepTheirReserveAtTheNextDispatcher() {
    assertPollersKeepTheirReserve(32, false);
  }

  @Test
  @ExpectedToFail(
      value = "restart-gives-reserve-to-hung-type",
      withExceptions = AssertionError.class)
  void aReserveOfOnePollerIsKeptForATypeWhoseJobsKeepComing() {
    assertPollersKeepTheirReserve(12, true);
  }

  @Test
  void aLonePollerGetsTheJobsThatAnOutageDelayedThoughTheirTypeHasLongOnes() {
    var moving = new Rig(1, 4 << 20, 2, 1, 1);
    FakeShard first = moving.shards.getFirst();
    for (int i = 0; i < 8; i++) {
      new FakeWorker(moving, List.of(), 1, true, (_, _) -> {});
      first.enqueue("export", 10, 0);
      moving.runMillis(2_000);
    }
    moving.drain(moving.nodeFor(0).id);
    moving.runMillis(30_000);
    List<FakeJob> jobs = List.of(first.enqueue(HEALTHY, 10, 0), first.enqueue("export", 10, 0));
    moving.runMillis(3_000);
    new FakeWorker(moving, List.of(), 1, true, FakeWorker.sleeping(moving, 10));
    moving.runMillis(1_000);

    assertThat(jobs).allMatch(job -> job.finished);
  }

  private static void assertPollersKeepTheirReserve(int pollers, boolean healthyJobsKeepComing) {
    var moving = new Rig(1, 4 << 20, 2, 1, 1);
    FakeShard first = moving.shards.getFirst();
    FakeWorker.Handler handler =
        (job, done) -> {
          if (job.type.equals(HEALTHY)) {
            FakeWorker.sleeping(moving, 1).run(job, done);
          }
        };
    IntStream.range(0, pollers).forEach(_ -> new FakeWorker(moving, List.of(), 1, true, handler));
    first.enqueue(HEALTHY, 10, 0);
    moving.runMillis(1_000);
    IntStream.range(0, 100).forEach(_ -> first.enqueue(HUNG, 10, 0));
    moving.runMillis(10_000);
    FakeJob before = first.enqueue(HEALTHY, 10, 0);
    moving.runMillis(1_000);
    if (!before.finished) {
      throw new IllegalStateException("there was no reserve to lose");
    }
    if (healthyJobsKeepComing) {
      moving.every(300 * Nanos.MILLI, () -> first.enqueue(HEALTHY, 10, 0));
    }

    moving.drain(moving.nodeFor(0).id);
    moving.runMillis(30_000);
    FakeJob after = first.enqueue(HEALTHY, 10, 0);
    moving.runMillis(1_000);

    assertThat(after.finished).isTrue();
  }

  @Test
  void aLonePollerIsServedWhateverLeasesItsTypeHasElsewhere() {
    var moving = new Rig(1, 4 << 20, 2, 1, 1);
    FakeShard first = moving.shards.getFirst();
    new FakeWorker(moving, List.of(), 100, true, (_, _) -> {});
    List<FakeJob> jobs = new ArrayList<>();
    IntStream.range(0, 100).forEach(_ -> jobs.add(first.enqueue(HUNG, 10, 0)));
    moving.runMillis(10_000);
    moving.drain(moving.nodeFor(0).id);
    moving.runMillis(3_000);

    jobs.add(first.enqueue(HUNG, 10, 0));
    new FakeWorker(moving, List.of(), 1, true, FakeWorker.sleeping(moving, 1));
    moving.runMillis(1_000);
    assertThat(jobs).anyMatch(job -> job.finished);

    // The new job has its turn after the older ones that the hung poller left.
    moving.runMillis(100);
    assertThat(jobs.getLast().finished).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "restart-gives-reserve-to-hung-type",
      withExceptions = AssertionError.class)
  void theLastPollerIsKeptFromAHungTypeAtTheNextDispatcher() {
    assertPollersKeepTheirReserve(12, false);
  }

  private List<FakeJob> oldBacklogOf(String type) {
    List<FakeJob> jobs = IntStream.range(0, 100).mapToObj(_ -> shard.enqueue(type, 10, 0)).toList();
    rig.runMillis(10_000);
    return jobs;
  }

  private void subscribe(int slots, Map<String, Integer> foreign) {
    var jobs = new LongJobs(foreign, foreign.values().stream().mapToInt(count -> count).sum());
    link.request(
        new WorkerRequest.Subscribe(
            1, Rig.QUEUE, List.of(), slots, 3_600_000, List.of(), null, null, null, jobs));
  }

  private void assertAHealthyJobStarts() {
    FakeJob job = shard.enqueue(HEALTHY, 10, 0);
    rig.runMillis(1_000);
    assertThat(job.finished).isTrue();
  }

  private void runHealthyJobs(Object message) {
    if (message instanceof WorkerReply.Deliveries got) {
      hungStarts += got.jobs().stream().filter(job -> job.job().type().equals(HUNG)).count();
      got.jobs().stream()
          .filter(job -> job.job().type().equals(HEALTHY))
          .map(job -> List.of(Outcome.of(job.lease(), Outcome.Action.COMPLETE)))
          .forEach(done ->
              rig.after(80 * Nanos.MILLI, () -> link.request(new WorkerRequest.Report(2, done))));
    }
  }
}
