package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bursts of uneven jobs meet a quota that changes, while nodes fail and shards split. */
class QueueQuotaFaultsTest {
  private static final int ROUNDS = 12;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aQueueIsRefusedOnlyAtItsQuotaAndPassesItByOneJobAtMost(long seed) {
    new Run(seed).play();
  }

  private static final class Run {
    private final SmallCluster cluster;
    private final QuotaUser user;
    private final SplittableRandom random;
    private long quotaBytes;
    private int messagesBeforeFault = -1;

    Run(long seed) {
      cluster = new SmallCluster(seed);
      user = new QuotaUser(cluster);
      random = new SplittableRandom(seed);
      cluster
          .world
          .network()
          .tap((from, _, message) -> {
            if (message instanceof QuotaMessage && messagesBeforeFault-- == 0) {
              cluster.world.afterMillis(0, () -> strike(cluster.host(from)));
            }
            return true;
          });
    }

    void play() {
      int growsInRound = random.nextInt(ROUNDS / 2);
      int roundsWithRefusals = 0;
      for (int round = 0; round < ROUNDS; round++) {
        if (round == 0 || random.nextInt(4) == 0) {
          changeQuota();
        }
        cancelSome();
        if (round == growsInRound || round == growsInRound + 2) {
          cluster.start(cluster.hosts.size() + 1);
        }
        user.answers.clear();
        armFault();
        sendBurst();
        recover();
        check(round);
        roundsWithRefusals += user.answers.contains(Status.QUOTA_EXHAUSTED) ? 1 : 0;
      }
      assertThat(roundsWithRefusals).isPositive();
      assertThat(user.topology().shards()).hasSizeGreaterThan(3);
    }

    private void check(int round) {
      if (user.answers.contains(Status.QUOTA_EXHAUSTED)) {
        assertThat(user.heldBytes())
            .as("refused in round %d", round)
            .isGreaterThanOrEqualTo(quotaBytes);
      }
      if (user.answers.contains(Status.SAVED)) {
        assertThat(user.heldBytes() - Collections.max(user.heldById.values()))
            .as("saved in round %d", round)
            .isLessThan(quotaBytes);
      }
    }

    private void changeQuota() {
      quotaBytes = 100_000L * random.nextInt(1, 4);
      if (random.nextInt(3) == 0) {
        user.liftQuota();
        sendBurst();
      }
      user.setQuota(quotaBytes);
    }

    private void cancelSome() {
      double share = random.nextDouble();
      List.copyOf(user.heldById.keySet()).stream()
          .filter(_ -> random.nextDouble() < share)
          .forEach(user::cancel);
      user.awaitAnswers();
      // A spilled job's bytes count until the next checkpoint.
      cluster.world.runFor(1_500);
    }

    private void sendBurst() {
      long width = Long.MAX_VALUE >> random.nextInt(5);
      long first = random.nextLong(Long.MAX_VALUE - width + 1);
      LongPredicate hashes = hash -> hash >= first && hash - first <= width;
      int spanMillis = List.of(1, 100, 3_000).get(random.nextInt(3));
      int bytesMax = random.nextInt(4) == 0 ? 150_000 : 8_000;
      for (long left = random.nextLong(quotaBytes * 3 / 2); left > 0; ) {
        int bytes = random.nextInt(bytesMax);
        left -= bytes;
        cluster.world.afterMillis(random.nextInt(spanMillis), () -> user.send(hashes, bytes));
      }
      cluster.world.runFor(spanMillis);
      user.awaitAnswers();
    }

    /** It strikes the sender of some message, and so in the middle of a division. */
    private void armFault() {
      if (random.nextBoolean()) {
        cluster.world.network().setLoss(0.03);
        cluster.world.network().setDuplication(0.1);
        cluster.world.network().setReordering(0.1, 30);
      }
      messagesBeforeFault = random.nextInt(60);
    }

    private void strike(Host<HostedNode> host) {
      switch (random.nextInt(5)) {
        case 0 -> host.crash();
        case 1 -> host.pause();
        case 2 ->
            cluster.hosts.stream()
                .filter(other -> other.id() != host.id())
                .forEach(other -> cluster.world.network().cut(host.id(), other.id()));
        case 3 -> cluster.hosts.forEach(Host::powerLoss);
        default -> {}
      }
      cluster.world.afterMillis(random.nextInt(4_000), this::undoFaults);
    }

    private void undoFaults() {
      cluster.world.network().calm();
      cluster.hosts.stream().filter(Host::isPaused).forEach(Host::resume);
      cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
    }

    private void recover() {
      messagesBeforeFault = -1;
      cluster.world.runFor(1);
      undoFaults();
      cluster.world.await(
          "all are ready",
          () -> cluster.hosts.stream().allMatch(host -> host.program().node().ready()),
          30_000);
    }
  }
}
