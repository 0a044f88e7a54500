package io.tidewater.client.core;

import static io.tidewater.protocol.Outcome.Status.ELSEWHERE;
import static io.tidewater.protocol.Outcome.Status.OK;
import static io.tidewater.protocol.Outcome.Status.STALE;
import static io.tidewater.protocol.Outcome.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A try that the client gave up on does not undo a later extension. */
final class LateExtensionTest {
  private static final long HOUR = 3_600_000;
  private static final LeaseToken LEASE = FakeCluster.delivery(1, 1).lease();

  private final FakeCluster cluster = new FakeCluster();

  /** The lease as its judge has it. The judge's clock stands still. */
  private long leftMillis = 5_000;

  private long revision;

  @Test
  void aLostTryAtTheDispatcherShortensNothing() {
    var done = extend(10_000);
    staysAnHourDespite(lose(atDispatcher()).outcomes(), done);
  }

  @Test
  void norDoesOneThatWasMeantToShortenTheLease() {
    leftMillis = 60_000;
    var done = extend(10_000);
    staysAnHourDespite(lose(atDispatcher()).outcomes(), done);
  }

  @Test
  void norALostTryAtTheShard() {
    var done = extend(10_000);
    lose(atDispatcher());
    staysAnHourDespite(lose(cluster.expect(ShardRequest.Settle.class, 2_000)).outcomes(), done);
  }

  @Test
  void norTheTryThatFollowsARefusal() {
    revision = 3;
    leftMillis = 60_000;
    var done = extend(10_000);
    serve(atDispatcher());
    staysAnHourDespite(lose(atDispatcher()).outcomes(), done);
  }

  @Test
  void norTheCheckOfAPolledJob() {
    Poll poll = cluster.core.poll(new Demand(FakeCluster.QUEUE, List.of(), 1, 10_000), 5_000);
    var asked = cluster.expect(WorkerRequest.Poll.class, 100);
    Delivery job = FakeCluster.delivery(asked.node(), 1);
    asked.answer(new WorkerReply.Deliveries(asked.message().requestId(), List.of(limited(job))));
    List<Outcome> late = lose(atDispatcher()).outcomes();
    serveAll();
    assertThat(poll.jobs().getNow(List.of())).hasSize(1);
    leftMillis = HOUR;
    judge(late);
    assertThat(leftMillis).isEqualTo(HOUR);
  }

  @Test
  void aLateCopyOfALongOneUndoesNoShortening() {
    var first = extend(HOUR);
    List<Outcome> late = lose(atDispatcher()).outcomes();
    serveAll();
    var second = extend(12_000);
    serveAll();
    assertThat(List.of(first, second)).allMatch(done -> done.getNow(UNKNOWN) == OK);
    long confirmed = leftMillis;
    judge(late);
    assertThat(leftMillis).isEqualTo(confirmed);
  }

  @Test
  void aLeasesFirstExtensionTakesOneTry() {
    var done = extend(1_000);
    serve(atDispatcher());
    cluster.run(5);
    assertThat(done).isCompletedWithValue(OK);
    assertThat(leftMillis).isEqualTo(1_000);
  }

  @Test
  void aLaterOneTakesOneMoreAtTheDispatcher() {
    revision = 3;
    var done = extend(1_000);
    serve(atDispatcher());
    serve(atDispatcher());
    cluster.run(5);
    assertThat(done).isCompletedWithValue(OK);
    assertThat(leftMillis).isEqualTo(1_000);
  }

  @Test
  void orOneMoreAtTheShardWithNoPause() {
    revision = 3;
    var done = extend(10_000);
    var first = atDispatcher();
    first.answer(new WorkerReply.Settled(first.message().requestId(), List.of(ELSEWHERE)));
    var second = cluster.expect(ShardRequest.Settle.class, 10);
    second.answer(answer(second.message().requestId(), second.message().outcomes()));
    var third = cluster.expect(ShardRequest.Settle.class, 5);
    assertThat(third.message().outcomes()).containsExactly(extension(10_000).replacing(3));
    third.answer(new WorkerReply.Settled(third.message().requestId(), List.of(STALE)));
    cluster.run(5);
    assertThat(done).isCompletedWithValue(STALE);
  }

  @ParameterizedTest(name = "from revision {0}")
  @ValueSource(longs = {0, 3})
  void aShorteningDoesNotOvertakeTheExtensionBehindIt(long earlier) {
    revision = earlier;
    var first = extend(1_000);
    var second = extend(HOUR);
    serveAll();
    assertThat(first).isCompletedWithValue(OK);
    assertThat(second).isCompletedWithValue(OK);
    assertThat(leftMillis).isEqualTo(HOUR);
  }

  @Test
  void norALaterShortening() {
    revision = 3;
    var first = extend(1_000);
    var refused = atDispatcher();
    var second = extend(2_000);
    serve(refused);
    serveAll();
    assertThat(first).isCompletedWithValue(OK);
    assertThat(second).isCompletedWithValue(OK);
    assertThat(leftMillis).isEqualTo(2_000);
  }

  private void staysAnHourDespite(List<Outcome> late, CompletableFuture<Outcome.Status> done) {
    serveAll();
    assertThat(done).isCompletedWithValue(OK);
    assertThat(leftMillis).isEqualTo(10_000);
    var longer = extend(HOUR);
    serveAll();
    assertThat(longer).isCompletedWithValue(OK);
    judge(late);
    assertThat(leftMillis).isEqualTo(HOUR);
  }

  private static Delivery limited(Delivery job) {
    LeaseToken plain = job.lease();
    LeaseToken lease =
        new LeaseToken(
            plain.key(), 1, plain.dispatcher(), plain.leaseId(), 0, Epoch.NONE, null, null);
    return job.with(lease, job.job());
  }

  private static Outcome extension(long millis) {
    return new Outcome(LEASE, Outcome.Action.EXTEND, "", millis);
  }

  private CompletableFuture<Outcome.Status> extend(long millis) {
    return cluster.core.report(extension(millis));
  }

  private Arrival<WorkerRequest.Report> atDispatcher() {
    return cluster.expect(WorkerRequest.Report.class, 10);
  }

  private static <M extends Message> M lose(Arrival<M> arrival) {
    arrival.link().breakOff();
    return arrival.message();
  }

  private void serve(Arrival<WorkerRequest.Report> report) {
    report.answer(answer(report.message().requestId(), report.message().outcomes()));
  }

  private void serveAll() {
    for (int i = 0; i < 2_000; i++) {
      cluster.run(1);
      cluster.take(WorkerRequest.Report.class).forEach(this::serve);
      for (var settle : cluster.take(ShardRequest.Settle.class)) {
        ShardRequest.Settle request = settle.message();
        settle.answer(answer(request.requestId(), request.outcomes()));
      }
    }
  }

  private WorkerReply.Settled answer(long requestId, List<Outcome> extensions) {
    List<Outcome.Status> results = judge(extensions);
    return new WorkerReply.Settled(
        requestId,
        results,
        results.contains(UNKNOWN) ? Map.of(extensions.get(0).lease().leaseId(), revision) : null);
  }

  private List<Outcome.Status> judge(List<Outcome> extensions) {
    return extensions.stream().map(this::judge).toList();
  }

  private Outcome.Status judge(Outcome extension) {
    if (extension.replacesRevision() != null && extension.replacesRevision() != revision) {
      return UNKNOWN;
    }
    revision++;
    leftMillis = extension.millis();
    return OK;
  }
}
