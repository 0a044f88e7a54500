package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

class CommitTest {
  private static final long WAL_BYTES = 1 << 20;

  /** No write reaches such a disk within two seconds. */
  private static void stallFollowersDisks(Cluster cluster) {
    cluster.world.runFor(200);
    cluster.host(2).drive().setLatencyMicros(20_000_000);
    cluster.host(3).drive().setLatencyMicros(20_000_000);
  }

  @Seeds
  void anEntryIsNotCommittedUntilAMajorityHasSyncedIt(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    stallFollowersDisks(cluster);
    cluster.offer(1, 100);
    cluster.world.runFor(1_500);
    assertThat(cluster.history(1).size()).isZero();
    cluster.await("it commits", () -> cluster.history(1).size() == 1, 200_000);
  }

  @Seeds
  void aVoteIsNotCastUntilItIsSynced(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    stallFollowersDisks(cluster);
    long term = cluster.replica(1).term();
    List<Signal> sent = new ArrayList<>();
    cluster.world.network().tap((_, _, m) -> sent.addAll(((ConsensusMessage) m).signals()));
    cluster.host(1).crash();
    cluster.world.runFor(1_500);
    assertThat(sent)
        .anyMatch(signal -> signal instanceof Signal.VoteRequest request && !request.trial())
        .noneMatch(signal -> signal instanceof Signal.Vote v && v.granted() && v.term() > term);
  }

  @Seeds
  void anEarlierTermsEntryIsCommittedOnlyWithOneOfTheLeadersOwn(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    long term = cluster.replica(1).term();
    cluster.host(3).crash();
    Predicate<Signal> lost =
        signal ->
            signal.term() == term
                ? signal instanceof Signal.Ack
                : signal instanceof Signal.Append append && !append.entries().isEmpty();
    cluster
        .world
        .network()
        .tap((_, _, m) -> ((ConsensusMessage) m).signals().stream().noneMatch(lost));
    cluster.offer(1, 100);
    cluster.world.runFor(3_000);
    assertThat(cluster.replica(1).term()).isGreaterThan(term);
    assertThat(cluster.replica(1).leader()).isNotZero();
    assertThat(cluster.history(1).size()).isZero();
  }
}
