package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.raft.RaftMessage;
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
  void aMajorityWithoutTheLeaderCommitsAnEntryThatOutlivesIt(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.world.runFor(200);
    cluster.host(1).drive().setLatencyMicros(20_000_000);
    cluster.offer(1, 100);
    cluster.await("the leader applies it", () -> cluster.machine(1, 1).digest != 0, 30);
    cluster.reboot(1, drive -> drive.setLatencyMicros(300));
    cluster.awaitHealthy(5_000);
    assertThat(cluster.history(1).size()).isOne();
  }

  @Seeds
  void aVoteIsNotCastUntilItIsSynced(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    stallFollowersDisks(cluster);
    long term = cluster.replica(1).term();
    List<RaftMessage> sent = new ArrayList<>();
    cluster.world.network().tap((_, _, m) -> sent.addAll(((ConsensusMessage) m).messages()));
    cluster.host(1).crash();
    cluster.world.runFor(1_500);
    assertThat(sent)
        .anyMatch(raftMessage ->
            raftMessage instanceof RaftMessage.VoteRequest request && !request.preVote())
        .noneMatch(raftMessage ->
            raftMessage instanceof RaftMessage.Vote v && v.granted() && v.term() > term);
  }

  @Seeds
  void anEarlierTermsEntryIsCommittedOnlyWithOneOfTheLeadersOwn(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    long term = cluster.replica(1).term();
    cluster.host(3).crash();
    Predicate<RaftMessage> lost =
        raftMessage ->
            raftMessage.term() == term
                ? raftMessage instanceof RaftMessage.Ack
                : raftMessage instanceof RaftMessage.Append append && !append.entries().isEmpty();
    cluster
        .world
        .network()
        .tap((_, _, m) -> ((ConsensusMessage) m).messages().stream().noneMatch(lost));
    cluster.offer(1, 100);
    cluster.world.runFor(3_000);
    assertThat(cluster.replica(1).term()).isGreaterThan(term);
    assertThat(cluster.replica(1).leader()).isNotZero();
    assertThat(cluster.history(1).size()).isZero();
  }
}
