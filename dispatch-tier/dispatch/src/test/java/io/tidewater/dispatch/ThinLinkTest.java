package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A hundred workers share a link that carries five of the largest jobs a second. */
class ThinLinkTest {
  private static final long MEMORY_BYTES = 64 << 20;
  private static final int MILLIS_PER_JOB = 200;

  private final Rig rig = new Rig(1, MEMORY_BYTES, 1, 3);
  private final List<Probe> workers = Stream.generate(() -> new Probe(rig)).limit(100).toList();
  private final List<FakeJob> jobs =
      IntStream.range(0, 400)
          .mapToObj(i -> rig.shards.get(i % 3).enqueue("large", Limits.PAYLOAD_BYTES_MAX, 0))
          .toList();
  private int turn;

  ThinLinkTest() {
    for (Probe worker : workers) {
      worker.link.stuck = true;
      worker.subscribe(8, "large");
    }
  }

  @Test
  void whatTheLinkCarriesIsCompletedAndFewJobsShareItAtOnce() {
    long mostAtOnce = carry(150);
    assertThat(workers).noneMatch(worker -> worker.link.closed);
    assertThat(jobs).allMatch(job -> job.starts <= 1);
    assertThat(jobs).filteredOn(job -> job.finished).hasSizeGreaterThan(140);
    assertThat(mostAtOnce).isLessThanOrEqualTo(MEMORY_BYTES / 4 / Limits.PAYLOAD_BYTES_MAX + 1);
  }

  @Test
  void otherTypesStayPrompt() {
    new FakeWorker(rig, List.of("mail"), 4, false, FakeWorker.sleeping(rig, 1));
    for (int i = 0; i < 20; i++) {
      carry(4);
      FakeJob job = rig.shards.getFirst().enqueue("mail", 500, 0);
      carry(1);
      assertThat(job.finished).isTrue();
    }
  }

  /** Returns the most workers that had jobs on the link at once. */
  private long carry(int count) {
    long mostAtOnce = 0;
    for (int i = 0; i < count; i++) {
      List<Probe> reading = workers.stream().filter(worker -> worker.link.hasUnsent()).toList();
      mostAtOnce = Math.max(mostAtOnce, reading.size());
      turn++;
      for (int at = 0; at < reading.size(); at++) {
        reading.get(at).link.trickle(at == turn % reading.size());
      }
      rig.runMillis(MILLIS_PER_JOB);
      for (Probe worker : workers) {
        worker.leases.forEach(lease -> worker.report(lease, Outcome.Action.COMPLETE));
        worker.leases.clear();
      }
    }
    return mostAtOnce;
  }
}
