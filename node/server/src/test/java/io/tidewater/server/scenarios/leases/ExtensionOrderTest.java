package io.tidewater.server.scenarios.leases;

import static io.tidewater.protocol.Outcome.Action.EXTEND;
import static io.tidewater.protocol.Outcome.Status.OK;
import static io.tidewater.protocol.Outcome.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The last extension that was confirmed decides when a lease ends, whatever arrives after it. */
class ExtensionOrderTest {
  private static final long HOUR = 3_600_000;
  private static final long SHORT_MILLIS = 60_000;

  enum Upset {
    NONE,
    DISPATCHER_LOST,
    LEADER_LOST,
    POWER_CUT,
    SPLIT
  }

  private final SmallCluster cluster = new SmallCluster(1);
  private final List<Outcome> tries = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void copiesFromBeforeAnUpsetChangeNothingAfterIt(Upset upset) {
    List<LeaseToken> leases = leaseMany();
    leases.forEach(lease -> extend(lease, 10_000));
    leases.forEach(lease -> extend(lease, HOUR));
    leases.forEach(lease -> extend(lease, SHORT_MILLIS));
    cause(upset, leases.getFirst());

    assertLateCopiesChangeNothing(leases.size());
  }

  @ParameterizedTest
  @EnumSource
  void norDoTheyUndoAnExtensionThatFollowsTheUpset(Upset upset) {
    List<LeaseToken> leases = leaseMany();
    leases.forEach(lease -> extend(lease, HOUR));
    leases.forEach(lease -> extend(lease, 2 * HOUR));
    cause(upset, leases.getFirst());
    leases.forEach(lease -> extend(lease, SHORT_MILLIS));

    assertLateCopiesChangeNothing(leases.size());
  }

  @Test
  void aRevisionThatOnlyALostDispatcherShowedMatchesNothingAtTheShard() {
    List<LeaseToken> leases = leaseMany();
    int dispatcher = leases.getFirst().dispatcher();
    leases.forEach(lease -> extend(lease, HOUR));
    cluster.world.network().tap((_, _, message) -> !(message instanceof RelayMessage.Demand));
    for (LeaseToken lease : leases) {
      var unrecorded = new WorkerRequest.Report(1, List.of(extension(lease, HOUR).replacing(1)));
      cluster.host(dispatcher).connect(_ -> {}).send(unrecorded);
    }
    cluster.world.runFor(20);
    for (LeaseToken lease : leases) {
      var first = new WorkerRequest.Report(1, List.of(extension(lease, HOUR).replacing(0)));
      var refusal = (WorkerReply.Settled) cluster.ask(dispatcher, first);
      assertThat(refusal.revisionOf(lease)).isEqualTo(2);
      tries.add(extension(lease, HOUR).replacing(2));
    }
    cluster.host(dispatcher).crash();
    cluster.world.network().tap((_, _, _) -> true);
    cluster.world.runFor(5_000);
    leases.forEach(lease -> extend(lease, SHORT_MILLIS));

    assertLateCopiesChangeNothing(leases.size());
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "DISPATCHER_LOST"})
  void forACallerThatHasGoneALeaseIsRenewedOnlyAsItWasLast(Upset upset) {
    List<LeaseToken> leases = leaseMany();
    LeaseToken extended = leases.getFirst();
    LeaseToken untouched = leases.getLast();
    extend(extended, SHORT_MILLIS);
    cluster.world.runFor(1_500);
    cause(upset, extended);

    assertThat(extendLate(extended, HOUR)).isEqualTo(UNKNOWN);
    assertThat(extendLate(extended, 1)).isEqualTo(UNKNOWN);
    assertThat(extendLate(extended, SHORT_MILLIS)).isEqualTo(OK);
    assertThat(extendLate(untouched, 1)).isEqualTo(UNKNOWN);
    assertThat(extendLate(untouched, HOUR)).isEqualTo(OK);
  }

  private Outcome.Status extendLate(LeaseToken lease, long millis) {
    return cluster.tellShard(extension(lease, millis).replacing(Revision.ANY_IF_REPEATED));
  }

  /** Enough to be in every shard, and in both halves of one that splits. */
  private List<LeaseToken> leaseMany() {
    IntStream.range(0, 24).forEach(job -> cluster.enqueue("job-" + job));
    List<LeaseToken> leases = new ArrayList<>();
    for (int polls = 0; polls < 24 && leases.size() < 24; polls++) {
      leases.addAll(cluster.lease(List.of(), 24, 30_000));
    }
    assertThat(leases).hasSize(24);
    return leases;
  }

  private void cause(Upset upset, LeaseToken lease) {
    switch (upset) {
      case NONE -> {}
      case DISPATCHER_LOST -> cluster.host(lease.dispatcher()).crash();
      case LEADER_LOST -> cluster.host(lease.dispatcher() % 3 + 1).crash();
      case POWER_CUT -> {
        cluster.hosts.forEach(Host::crash);
        cluster.hosts.forEach(Host::start);
      }
      case SPLIT -> {
        int shards = shardCount();
        IntStream.rangeClosed(4, 6).forEach(cluster::start);
        cluster.world.await("a shard splits", () -> shardCount() > shards, 20_000);
      }
    }
    cluster.world.runFor(5_000);
  }

  private int shardCount() {
    return cluster.node(1).topology().map().shards().size();
  }

  /** As a gateway does that cannot reach the dispatcher. */
  private void extend(LeaseToken lease, long millis) {
    long revision = Revision.FIRST.number();
    for (int left = 10; left > 0; left--) {
      Outcome next = extension(lease, millis).replacing(revision);
      tries.add(next);
      WorkerReply.Settled reply =
          cluster.askShard(
              lease.key().hash(),
              shard -> new ShardRequest.Settle(1, shard, true, List.of(next)),
              WorkerReply.Settled.class);
      if (reply.results().equals(List.of(OK))) {
        return;
      }
      assertThat(reply.results()).containsExactly(UNKNOWN);
      revision = Objects.requireNonNullElse(reply.revisionOf(lease), revision);
    }
    throw new AssertionError("the extension was never confirmed");
  }

  private void assertLateCopiesChangeNothing(int jobs) {
    long endsBy = Host.EPOCH_MILLIS + cluster.world.nowMillis() + SHORT_MILLIS + 10;
    List<Long> ends = leaseEnds(jobs);
    assertThat(ends).allSatisfy(end -> assertThat(end).isBetween(endsBy - 20_000, endsBy));
    for (Outcome late : tries.reversed()) {
      if (cluster.host(late.lease().dispatcher()).isUp()) {
        assertThat(cluster.tellDispatcher(late)).isNotEqualTo(OK);
      }
      assertThat(cluster.tellShard(late)).isEqualTo(UNKNOWN);
    }
    assertThat(leaseEnds(jobs)).isEqualTo(ends);
    cluster.world.runFor(SHORT_MILLIS + 2_000);
    assertThat(IntStream.range(0, jobs))
        .noneMatch(job -> cluster.lookUp("job-" + job).getFirst().state() == JobView.State.LEASED);
  }

  private List<Long> leaseEnds(int jobs) {
    return IntStream.range(0, jobs)
        .mapToObj(job -> cluster.lookUp("job-" + job).getFirst().atMillis())
        .toList();
  }

  private static Outcome extension(LeaseToken lease, long millis) {
    return new Outcome(lease, EXTEND, "", millis);
  }
}
