package io.tidewater.log;

import static io.tidewater.log.BatchUser.progressOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.State;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Parts on two shards die, are cancelled, purged, redriven and sent again at random, while batches'
 * messages are lost and repeated, and leaders change. Each call is confirmed before the next, so
 * every state that a batch has been in is known.
 */
class BatchHistoriesTest {
  private static final int PARTS = 3;
  private static final int BATCHES = 12;

  static LongStream seeds() {
    long first = Long.getLong("batches.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("batches.seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFinalJobRunsOnlyAsItsPartsOnceStoodAndAPurgeStartsNone(long seed) {
    var random = new SplittableRandom(seed);
    BatchUser batches = new BatchUser(new LogCluster(seed, 16_000_000)).split();
    for (int i = 0; i < BATCHES; i++) {
      new History(batches, random, "f" + i).play();
    }
  }

  private static final class History {
    private final BatchUser batches;
    private final LogCluster cluster;
    private final SplittableRandom random;
    private final String id;
    private final String batch;
    private final PartEnd[] parts = new PartEnd[PARTS];
    private final Set<Progress> moments = new HashSet<>();
    private final List<BatchMessage> sent = new ArrayList<>();

    History(BatchUser batches, SplittableRandom random, String id) {
      this.batches = batches;
      this.random = random;
      this.id = id;
      cluster = batches.cluster;
      batch = batches.open(id, PARTS, Awaits.After.FINISHED);
      for (int part = 0; part < PARTS; part++) {
        batches.send(batch, part);
        parts[part] = PartEnd.PENDING;
      }
    }

    void play() {
      batches.passes = message -> sent.add(message) && random.nextInt(4) > 0;
      for (int step = 0; step < 14; step++) {
        int part = random.nextInt(PARTS);
        // The last pending part mostly stays so, as an early start shows only beside one.
        if (parts[part] != PartEnd.PENDING
            || count(PartEnd.PENDING) > 1
            || random.nextInt(6) == 0) {
          change(part);
        }
        disturb();
      }

      if (count(PartEnd.PENDING) > 0 && moments.isEmpty() && random.nextBoolean()) {
        purge();
        return;
      }
      batches.passes = _ -> true;
      for (int part = 0; part < PARTS; part++) {
        if (parts[part] == PartEnd.PENDING) {
          cluster.world.runFor(random.nextLong(600));
          change(part);
        }
      }
      cluster.world.runFor(3_000);
      JobView finalJob = batches.show(id);
      assertThat(finalJob.state()).as(id).isEqualTo(State.WAITING);
      assertThat(progressOf(finalJob)).as(id).isIn(moments);
      cluster.cancel(id);
    }

    private void change(int part) {
      String partId = PartId.of(batch, part);
      parts[part] =
          switch (parts[part]) {
            case COMPLETED -> PartEnd.COMPLETED;
            case PENDING -> end(partId);
            case DEAD, CANCELLED -> revive(part, partId);
          };
      if (count(PartEnd.PENDING) == 0) {
        moments.add(
            new Progress(
                PARTS, count(PartEnd.COMPLETED), count(PartEnd.DEAD), count(PartEnd.CANCELLED)));
      }
      if (moments.isEmpty()) {
        assertThat(batches.user.show(id).state()).as(id).isEqualTo(State.AWAITING);
      }
    }

    private PartEnd end(String partId) {
      int kind = random.nextInt(6);
      if (kind == 0) {
        cluster.complete(partId);
        return PartEnd.COMPLETED;
      }
      if (kind <= 2) {
        cluster.cancelIn("parts", partId);
        return PartEnd.CANCELLED;
      }
      batches.kill(partId);
      return PartEnd.DEAD;
    }

    private PartEnd revive(int part, String partId) {
      if (parts[part] == PartEnd.DEAD && random.nextBoolean()) {
        cluster.redrive(partId);
      } else {
        batches.send(batch, part);
      }
      return PartEnd.PENDING;
    }

    private void disturb() {
      switch (random.nextInt(12)) {
        case 0 -> cluster.lead(1 + random.nextInt(3));
        case 1, 2 -> {
          if (!sent.isEmpty()) {
            BatchMessage late = sent.get(random.nextInt(sent.size()));
            cluster.hosts.forEach(host -> host.execute(node -> node.log.receive(1, late)));
          }
        }
        case 3, 4, 5 -> cluster.world.runFor(random.nextLong(600));
        default -> cluster.world.runFor(random.nextLong(30));
      }
    }

    /** The final job's shard comes last. */
    private void purge() {
      String elsewhere =
          IntStream.iterate(0, i -> i + 1)
              .mapToObj(i -> "id" + i)
              .filter(each -> BatchUser.shardOf(each) != BatchUser.shardOf(id))
              .findFirst()
              .orElseThrow();
      batches.sweep(elsewhere, Operation.PURGE, ShardUser.ALL);
      cluster.world.runFor(2_000);
      assertThat(batches.show(id).state()).as(id + " during a purge").isEqualTo(State.AWAITING);
      batches.sweep(id, Operation.PURGE, ShardUser.ALL);
      assertThat(cluster.lookUp(id)).isEmpty();
    }

    private int count(PartEnd end) {
      return (int) Stream.of(parts).filter(end::equals).count();
    }
  }
}
