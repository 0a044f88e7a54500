package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.WorkerTag;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unnamed pollers have many minutes of one type's crash suspects to run. */
class SuspectPollsTest {
  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();

  @ParameterizedTest
  @ValueSource(ints = {4, 16, 64})
  void anotherTypesBacklogGetsPolls(int pollers) {
    List<FakeJob> late = startLateSuspects(pollers);
    List<FakeJob> backlog = enqueue("brief", 300 * pollers, 0);
    rig.runMillis(20_000);

    assertThat(unfinished(backlog)).isZero();
    assertAllPollsReturnTo(late, pollers);
  }

  @ParameterizedTest
  @CsvSource({"4,2", "16,2", "64,2", "4,4", "16,4", "64,4"})
  void anotherTypesSuspectsGetPolls(int pollers, int losses) {
    List<FakeJob> late = startLateSuspects(pollers);
    List<FakeJob> instant = enqueue("instant", 20, losses);
    rig.runMillis(30_000);

    assertThat(unfinished(instant)).isZero();
    assertAllPollsReturnTo(late, pollers);
  }

  private void assertAllPollsReturnTo(List<FakeJob> late, int pollers) {
    long before = unfinished(late);
    rig.runMillis(10_000);
    assertThat(before - unfinished(late)).isGreaterThanOrEqualTo(4L * pollers);
  }

  private List<FakeJob> startLateSuspects(int pollers) {
    WorkerTag tag = WorkerTag.ofPoller(Rig.QUEUE, "", "proxy", 8);
    FakeWorker.Handler handler =
        (job, done) -> {
          long millis =
              switch (job.type) {
                case "late" -> 1_500 + rig.random.nextInt(1_000);
                case "brief" -> 50 + rig.random.nextInt(100);
                default -> 1;
              };
          rig.after(millis * Nanos.MILLI, () -> done.accept(Action.COMPLETE));
        };
    for (int poller = 0; poller < pollers; poller++) {
      new FakeWorker(rig, Rig.QUEUE, List.of(), 8, true, tag, handler);
    }
    rig.runMillis(100);
    // Polls are kept free only where there is an idle type to keep them for.
    enqueue("idle", 1, 0);
    rig.runMillis(100);
    List<FakeJob> late = enqueue("late", 15_000, 2);
    rig.runMillis(10_000);
    return late;
  }

  private List<FakeJob> enqueue(String type, int count, int losses) {
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      jobs.add(shard.enqueue(type, 100, Nanos.MILLI));
      jobs.getLast().sharedLosses = losses;
    }
    return jobs;
  }

  private static long unfinished(List<FakeJob> jobs) {
    return jobs.stream().filter(job -> !job.finished).count();
  }
}
