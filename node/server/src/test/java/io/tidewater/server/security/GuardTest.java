package io.tidewater.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UseMarks;
import io.tidewater.protocol.access.Right;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Cancel;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import io.tidewater.protocol.message.ShardRequest.Lookup;
import io.tidewater.protocol.message.ShardRequest.Move;
import io.tidewater.protocol.message.ShardRequest.Pull;
import io.tidewater.protocol.message.ShardRequest.Settle;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.mirror.Replaced;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GuardTest {
  private static final String SECRET = "the cluster's own secret";
  private static final LeaseToken LEASE = new LeaseToken(new JobKey(5, 6), 1, 2, 3);

  /** A client whose token has the given rights on one queue. */
  private static final class Client implements Link {
    final List<Message> heard = new ArrayList<>();
    final List<Message> passed = new ArrayList<>();
    final Guard guard;

    Client(String queue, Right... rights) {
      Map<Right, Set<String>> grants = new EnumMap<>(Right.class);
      Stream.of(rights).forEach(right -> grants.put(right, Set.of(queue)));
      var pass = new Guard.Pass(new Token("t", "s", grants), new LeaseSeals(() -> List.of(SECRET)));
      guard = new Guard(pass, this, (_, message) -> passed.add(message));
    }

    ControlReply.MapUpdate update(ClusterMap map) {
      guard.send(new ControlReply.MapUpdate(1, 1, map, List.of(), Map.of()));
      return (ControlReply.MapUpdate) heard.removeLast();
    }

    ClusterMap see(ClusterMap map) {
      return Objects.requireNonNull(update(map).whole());
    }

    LeaseToken lease(String queue) {
      guard.send(
          new WorkerReply.Deliveries(1, List.of(new Delivery(LEASE, job(queue), 1, 1))), () -> {});
      return ((WorkerReply.Deliveries) heard.removeLast()).jobs().getFirst().lease();
    }

    @Override
    public void send(Message message) {
      heard.add(message);
    }

    @Override
    public void send(Message message, Runnable gone) {
      send(message);
    }

    @Override
    public void close() {}
  }

  private static Job job(String queue) {
    return new Job("id", queue, "type", 0, 0, Map.of(), new byte[0]);
  }

  private static NewJob newJob(String queue) {
    return new NewJob("id", queue, "type", 0, 0, Map.of(), new byte[0]);
  }

  private static ShardReply.Page found(String queue) {
    var view = new JobView(LEASE.key(), job(queue), JobView.State.WAITING, 0, 0, "");
    return new ShardReply.Page(1, 1, List.of(view), new byte[0]);
  }

  private static List<Outcome> completions(LeaseToken... leases) {
    return Stream.of(leases).map(lease -> Outcome.of(lease, Outcome.Action.COMPLETE)).toList();
  }

  @Test
  void aForbiddenJobIsRefusedWithoutFailingItsBatch() {
    Client client = new Client("mail", Right.PRODUCE);
    client.guard.receive(
        new Enqueue(1, 1, 9, 1, new long[] {1, 2}, List.of(newJob("pay"), newJob("mail"))));
    Enqueue passed = (Enqueue) client.passed.getFirst();
    assertThat(passed.jobs()).extracting(NewJob::queue).containsExactly("mail");
    assertThat(passed.serials()).containsExactly(2);

    client.guard.send(
        new ShardReply.Enqueued(1, List.of(EnqueueResult.duplicateOf("mail", "send"))));
    assertThat(((ShardReply.Enqueued) client.heard.getFirst()).results())
        .containsExactly(
            EnqueueResult.failed(
                EnqueueResult.Status.FORBIDDEN, "token t has no produce right on queue pay"),
            EnqueueResult.duplicateOf("mail", "send"));
  }

  @Test
  void theMapShowsATokenNoSchedulesPayload() {
    var job = new NewJob("", "pay", "t", 0, 0, Map.of(), new byte[] {1});
    var scheduled = new Definitions.Scheduled(new Schedule("", "UTC", 1_000, job), 0);
    var defined = new Definitions(Map.of(), Map.of("secret", scheduled));
    ClusterMap map = ClusterMap.NONE.with(defined);
    assertThat(new Client("mail", Right.WORK).see(map)).isEqualTo(ClusterMap.NONE);
    assertThat(new Client("*", Right.ADMIN).see(map).defined()).isEqualTo(Definitions.NONE);
  }

  @Test
  void theMapShowsSharedLimitsOnlyToAnAdminOfEveryQueue() {
    var defined = new Definitions(Map.of("database", new Limit(0, 2)), Map.of());
    ClusterMap map = ClusterMap.NONE.with(defined);
    assertThat(new Client("*", Right.READ).see(map)).isEqualTo(ClusterMap.NONE);
    assertThat(new Client("mail", Right.ADMIN).see(map)).isEqualTo(ClusterMap.NONE);
    assertThat(new Client("*", Right.ADMIN).see(map)).isEqualTo(map);
  }

  @Test
  void aClientThatKnowsTheMapOfOtherRightsIsSentItWhole() {
    Client before = new Client("mail", Right.WORK);
    Client after = new Client("pay", Right.WORK);
    var fetch = new ControlRequest.FetchMap(2, 7, 0, before.update(ClusterMap.NONE).view());

    before.guard.receive(fetch);
    after.guard.receive(fetch);

    assertThat(before.passed).containsExactly(fetch);
    assertThat(after.passed).containsExactly(new ControlRequest.FetchMap(2, 0, 0));
  }

  @Test
  void onlyALeaseOfTheTokensOwnQueueIsSettled() {
    LeaseToken foreign = new Client("pay", Right.WORK).lease("pay");
    LeaseToken own = new Client("mail", Right.WORK).lease("mail");
    LeaseToken forged = new LeaseToken(new JobKey(5, 7), 1, 2, 3, own.seal());
    Client client = new Client("mail", Right.WORK);

    client.guard.receive(new WorkerRequest.Report(1, completions(foreign, own, forged, LEASE)));
    client.guard.send(new WorkerReply.Settled(1, List.of(Outcome.Status.OK)));
    client.guard.receive(new Settle(2, 1, false, completions(foreign)));

    assertThat(client.passed).containsExactly(new WorkerRequest.Report(1, completions(LEASE)));
    assertThat(((WorkerReply.Settled) client.heard.get(0)).results())
        .containsExactly(
            Outcome.Status.STALE, Outcome.Status.OK, Outcome.Status.STALE, Outcome.Status.STALE);
    assertThat(client.heard.get(1)).isInstanceOf(Refusal.Rejected.class);
  }

  @Test
  void aForbiddenSqsDeletionAmongOthersDoesNotPassForDone() {
    Client client = new Client("mail", Right.WORK);
    LeaseToken own = new Client("mail", Right.WORK).lease("mail");
    var unsealed = new LeaseToken(new JobKey(5, 7), 1, 2, LeaseToken.VISIBILITY_BIT | 3);

    client.guard.receive(new WorkerRequest.Report(1, completions(unsealed, own)));
    client.guard.send(new WorkerReply.Settled(1, List.of(Outcome.Status.OK)));

    assertThat(((WorkerReply.Settled) client.heard.get(0)).results())
        .containsExactly(Outcome.Status.UNKNOWN, Outcome.Status.OK);
  }

  @Test
  void aMoveNeedsItsOwnLeaseAndTheRightToProduceInItsTarget() {
    LeaseToken foreign = new Client("pay", Right.WORK).lease("pay");
    Client client = new Client("mail", Right.WORK, Right.PRODUCE);
    LeaseToken own = client.lease("mail");

    client.guard.receive(new Move(1, 1, foreign, "mail", Map.of()));
    client.guard.receive(new Move(2, 1, own, "pay", Map.of()));
    client.guard.receive(new Move(3, 1, own, "mail", Map.of()));

    assertThat(client.heard).hasSize(2).hasOnlyElementsOfType(Refusal.Rejected.class);
    assertThat(client.passed).containsExactly(new Move(3, 1, LEASE, "mail", Map.of()));
  }

  @Test
  void aLeaseKeepsItsSealWhileAnotherThreadSealsOthers() {
    var seals = new LeaseSeals(() -> List.of(SECRET));
    Stream<LeaseToken> sealed =
        LongStream.range(0, 100_000)
            .parallel()
            .mapToObj(i -> seals.seal(new LeaseToken(new JobKey(i, i), 1, 2, 3), "mail"));

    assertThat(sealed.filter(lease -> !seals.isOf(lease, "mail")).count()).isZero();
  }

  @Test
  void aJobOfAnotherQueueCanBeNeitherSeenNorCancelled() {
    Client client = new Client("mail", Right.ADMIN);
    client.guard.receive(new Lookup(1, 1, List.of("mail", "pay"), "id", true));
    client.guard.receive(new Cancel(2, 1, "pay", "id"));
    assertThat(client.passed).isEmpty();
    assertThat(client.heard).hasSize(2).hasOnlyElementsOfType(Refusal.Rejected.class);

    client.guard.receive(new Lookup(3, 1, List.of(), "id", true));
    client.guard.receive(new Cancel(4, 1, "mail", "id"));
    assertThat(client.passed)
        .containsExactly(
            new Lookup(3, 1, List.of("mail"), "id", true), new Cancel(4, 1, "mail", "id"));

    client.guard.send(found("pay"));
    assertThat(((ShardReply.Page) client.heard.getLast()).jobs()).isEmpty();
  }

  @Test
  void aPageStillSaysWhatARedriveOrABackupLeftOut() {
    Client client = new Client("*", Right.ADMIN);

    client.guard.send(new ShardReply.Page(1, 0, List.of(), new byte[0], 12));

    assertThat(((ShardReply.Page) client.heard.getLast()).skipped()).isEqualTo(12);
  }

  @Test
  void aSubscriptionKeepsAllThatItSaysOfItsWorker() {
    Client client = new Client("mail", Right.WORK);
    var foreign = new WorkerRequest.LongJobs(Map.of("slow", 2), 1);
    var request =
        new WorkerRequest.Subscribe(
            1, "mail", List.of(), 4, 0, List.of(LEASE), null, true, Map.of(3L, "type"), foreign);

    client.guard.receive(request.withBusy(List.of(client.lease("mail"))));

    assertThat(client.passed).containsExactly(request);
  }

  @Test
  void aProducerMayMarkItsQueueAsUsedAndChangeNothingElse() {
    TypeName mail = new TypeName("mail", "*");
    PolicyChange mark = UseMarks.addingTo(Policy.EMPTY);
    var allowed = new ControlRequest.ChangePolicy(1, mail, mark);
    var pausing = PolicyChange.replacing(Policy.EMPTY, mark.set().withPaused(true));
    var resuming = PolicyChange.replacing(Policy.EMPTY.withPaused(true), mark.set());
    Client producer = new Client("mail", Right.PRODUCE);
    Stream.of(
            allowed,
            new ControlRequest.ChangePolicy(2, new TypeName("pay", "*"), mark),
            new ControlRequest.ChangePolicy(3, new TypeName("mail", "t"), mark),
            new ControlRequest.ChangePolicy(4, mail, pausing),
            new ControlRequest.ChangePolicy(5, mail, resuming),
            new ControlRequest.ChangePolicy(6, mail, UseMarks.addingTo(mark.set())))
        .forEach(producer.guard::receive);
    assertThat(producer.passed).containsExactly(allowed);

    Client reader = new Client("mail", Right.READ);
    reader.guard.receive(allowed);
    assertThat(reader.passed).isEmpty();
  }

  @Test
  void aStandbysTokenCopiesAndClosesTheClusterAndChangesNoJob() {
    Client client = new Client("*", Right.MIRROR);
    List<Message> needed =
        List.of(
            new Pull(1, 1, 1, 2, 0, new byte[0], null, null),
            new ControlRequest.GetDefinitions(2, ""),
            new ControlRequest.ChangePolicy(3, Replaced.POLICY, PolicyChange.DELETE));
    needed.forEach(client.guard::receive);

    client.guard.receive(new ControlRequest.PutLimit(4, "db", null));
    client.guard.receive(
        new ControlRequest.ChangePolicy(5, new TypeName("mail", "*"), PolicyChange.DELETE));
    client.guard.receive(new ControlRequest.AcceptRisk(6, 1));

    assertThat(client.passed).isEqualTo(needed);
    assertThat(client.heard).hasSize(3).allMatch(Refusal.Rejected.class::isInstance);
    var limited = ClusterMap.NONE.with(new Definitions(Map.of("db", new Limit(0, 2)), Map.of()));
    assertThat(client.see(limited)).isEqualTo(limited);
  }

  @Test
  void everyRightOnOneQueueReachesNeitherOtherQueuesNorTheCluster() {
    Client client = new Client("mail", Right.values());
    var liftQuota = new PolicyChange(Policy.EMPTY, List.of(PolicyChange.Field.QUEUE_QUOTA_BYTES));
    List<Message> requests =
        List.of(
            new WorkerRequest.Subscribe(1, "pay", List.of(), 1, 0, List.of()),
            new WorkerRequest.Poll(2, "pay", List.of(), 1, 0, 0),
            new Sweep(
                3,
                1,
                Operation.PURGE,
                new Selection("", "", 0, 1, List.of(LEASE.key())),
                false,
                1,
                new byte[0],
                Long.MAX_VALUE),
            new ControlRequest.ChangePolicy(4, new TypeName("pay", "t"), PolicyChange.DELETE),
            new ControlRequest.ChangePolicy(5, new TypeName("mail", "*"), liftQuota),
            new ControlRequest.GetPolicy(6, new TypeName("pay", "t")),
            new ControlRequest.SetDuty(7, 1, ClusterMap.Duty.REMOVING),
            new ControlRequest.AcceptRisk(8, 1),
            new ControlRequest.Init(9, 3, 3));
    requests.forEach(client.guard::receive);
    assertThat(client.passed).isEmpty();
    assertThat(client.heard).hasSameSizeAs(requests).hasOnlyElementsOfType(Refusal.Rejected.class);
  }
}
