package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * 3,000 workers that each list their own choice of 4,000 types, at the dispatcher of a 512 MB node.
 */
class DifferentListsTest {
  private static final long MEMORY = 30 << 20;
  private static final int WORKERS = 3_000;
  private static final List<String> TYPES =
      IntStream.range(0, 4_000).mapToObj("chat.job.type.number.%04d"::formatted).toList();

  private final Rig rig = new Rig(1, MEMORY, 1, 3);

  @ParameterizedTest(name = "lists of about {0}, polling: {1}")
  @CsvSource({"40, false", "2000, false", "2000, true"})
  void everyJobStartsWithinASecond(int listSize, boolean polls) {
    startWorkers(listSize, polls, 5);
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      jobs.add(enqueue(TYPES.get(rig.random.nextInt(1 + rig.random.nextInt(TYPES.size())))));
      rig.runMillis(i % 4 == 0 ? 1 : 0);
    }
    rig.runMillis(1_100);

    assertThat(jobs).allMatch(job -> job.finished && job.starts == 1);
    assertThat(jobs).allMatch(job -> job.firstStartAt - job.firstDueAt <= Nanos.SECOND);
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(MEMORY);
  }

  @ParameterizedTest(name = "polling: {0}")
  @ValueSource(booleans = {false, true})
  void aBacklogGetsTheWorkersThatListItAndOtherTypesGetTheirTurns(boolean polls) {
    startWorkers(2_000, polls, 500);
    List<FakeJob> backlog =
        IntStream.range(0, 30_000).mapToObj(_ -> enqueue(TYPES.get(0))).toList();
    rig.runMillis(1_000);
    List<FakeJob> others = TYPES.subList(1, 500).stream().map(this::enqueue).toList();
    // 1,500 workers with two slots each would need 5 s.
    rig.runMillis(9_000);

    assertThat(backlog).allMatch(job -> job.finished);
    assertThat(others)
        .allMatch(job -> job.finished && job.firstStartAt - job.firstDueAt <= Nanos.SECOND);
  }

  private void startWorkers(int listSize, boolean polls, long jobMillis) {
    for (int i = 0; i < WORKERS; i++) {
      List<String> types =
          TYPES.stream().filter(_ -> rig.random.nextInt(TYPES.size()) < listSize).toList();
      new FakeWorker(rig, types, 2, polls, FakeWorker.sleeping(rig, jobMillis));
    }
    rig.runMillis(1_000);
  }

  private FakeJob enqueue(String type) {
    return rig.shards.get(rig.random.nextInt(3)).enqueue(type, 100, 0);
  }
}
