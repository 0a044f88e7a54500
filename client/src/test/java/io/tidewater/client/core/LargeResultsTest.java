package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.client.core.FakeCluster.FakeLink;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest.Report;
import io.tidewater.protocol.message.WorkerRequest.Subscribe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of a worker's jobs, all but one end at once with a large result. */
final class LargeResultsTest {
  private static final int SLOTS = 128;
  private static final long LEASE_MILLIS = 30_000;

  private final FakeCluster cluster = new FakeCluster();
  private final List<Lease> started = new ArrayList<>();
  private final Map<LeaseToken, Long> leaseEnds = new HashMap<>();
  private final Map<FakeLink, ArrayDeque<Arrival<Report>>> waiting = new LinkedHashMap<>();
  private final Map<FakeLink, Long> carried = new HashMap<>();
  private final Subscription worker =
      cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of(), SLOTS, 0), started::add);

  @BeforeEach
  void finishAllButOne() {
    cluster.run(10);
    int node = cluster.dispatcher(0);
    Arrival<Subscribe> feed =
        cluster.take(Subscribe.class).stream()
            .filter(a -> a.node() == node)
            .findAny()
            .orElseThrow();
    List<Delivery> jobs =
        IntStream.rangeClosed(1, SLOTS)
            .mapToObj(number -> FakeCluster.delivery(node, number))
            .map(job -> new Delivery(job.lease(), job.job(), LEASE_MILLIS, 600_000))
            .toList();
    jobs.forEach(job -> leaseEnds.put(job.lease(), cluster.monotonicMillis() + LEASE_MILLIS));
    feed.answer(
        new WorkerReply.Deliveries(feed.message().subscription(), jobs, 0, cluster.stamp()));
    cluster.run(1);
    assertThat(started).hasSize(SLOTS);
    started.stream().skip(1).forEach(lease -> worker.complete(lease, new byte[60_000]));
  }

  @Test
  void noLeaseRunsOutOnAThinUplink() {
    carry(125, 70_000);
    assertThat(leaseEnds).containsOnlyKeys(started.get(0).delivery().lease());
  }

  @Test
  void aFastLinkIsSoonFilled() {
    carry(1_000_000, 100);
    assertThat(leaseEnds).hasSize(1);
  }

  @Test
  void resultsThatGetNoAnswerDoNotStopTheRest() {
    cluster.run(10);
    assertThat(takeOutcomeCount()).isEqualTo(SLOTS - 1);
  }

  @Test
  void theConnectionForRenewalsClosesOnceTheResultsHaveArrived() {
    int before = cluster.links.size();
    carry(125, 20_000);
    assertThat(cluster.links).hasSize(before + 1);
    carry(125, 100_000);
    assertThat(cluster.links).hasSize(before);
  }

  @Test
  void aResultThatIsGivenJustBeforeTheLongestRunEndsKeepsItsLease() {
    carry(1_000_000, 599_000);
    worker.complete(started.get(0), new byte[60_000]);
    carry(3, 15_000);
    assertThat(leaseEnds).containsOnlyKeys(started.get(0).delivery().lease());
  }

  @Test
  void aNodeWithNoRoomForAnotherConnectionKeepsTheResults() {
    cluster.run(10);
    assertThat(takeOutcomeCount()).isEqualTo(SLOTS - 1);
    cluster.full = true;
    cluster.run(5_000);
    assertThat(cluster.take(ShardRequest.Settle.class)).isEmpty();
    assertThat(takeOutcomeCount()).isZero();
    assertThat(cluster.turnedAway).isOne();
  }

  private int takeOutcomeCount() {
    return cluster.take(Report.class).stream().mapToInt(a -> a.message().outcomes().size()).sum();
  }

  /**
   * Answers each connection's reports in order. The busy connections share a link of that speed.
   */
  private void carry(long bytesPerMilli, long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      cluster.run(10);
      assertThat(Collections.min(leaseEnds.values())).isGreaterThan(cluster.monotonicMillis());
      for (Arrival<Report> report : cluster.take(Report.class)) {
        waiting.computeIfAbsent(report.link(), link -> new ArrayDeque<>()).add(report);
      }
      waiting.forEach((link, reports) -> {
        long bytes = carried.getOrDefault(link, 0L) + 10 * bytesPerMilli / waiting.size();
        while (!reports.isEmpty() && bytesOf(reports.element()) <= bytes) {
          bytes -= bytesOf(reports.element());
          accept(reports.remove());
        }
        carried.put(link, reports.isEmpty() ? 0 : bytes);
      });
      waiting.values().removeIf(ArrayDeque::isEmpty);
    }
  }

  private static int bytesOf(Arrival<Report> report) {
    return report.message().outcomes().stream().mapToInt(each -> 50 + each.resultBytes()).sum();
  }

  private void accept(Arrival<Report> report) {
    List<Outcome> outcomes = report.message().outcomes();
    for (Outcome outcome : outcomes) {
      if (outcome.action() == Outcome.Action.EXTEND) {
        leaseEnds.replace(outcome.lease(), cluster.monotonicMillis() + outcome.millis());
      } else {
        leaseEnds.remove(outcome.lease());
      }
    }
    report.answer(
        new WorkerReply.Settled(
            report.message().requestId(), Collections.nCopies(outcomes.size(), Outcome.Status.OK)));
  }
}
