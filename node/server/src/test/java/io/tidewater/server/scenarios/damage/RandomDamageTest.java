package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One copy meets one kind of damage after another, and power cuts while it recovers. */
class RandomDamageTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyJobThatWasNotHitRunsOnce(long seed) throws IOException {
    OnlyCopy node = new OnlyCopy(seed);
    SplittableRandom random = new SplittableRandom(seed);
    if (random.nextBoolean()) {
      node.drive.refuseLinks();
    }
    Set<String> saved = new HashSet<>();
    List<String> done = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      List<String> ids = OnlyCopy.ids("r" + round + "-", random.nextInt(20, 400));
      node.save(ids);
      saved.addAll(ids);
      done.addAll(node.work(random.nextInt(1, 100), 1_000));
      String victim = "victim" + round;
      boolean hitsLog = random.nextBoolean();
      node.save(hitsLog ? List.of(victim) : List.of());
      if (hitsLog) {
        node.cluster.cancel(SmallCluster.QUEUE, victim);
        done.addAll(node.work(random.nextInt(1, 20), 1_000));
        node.host.powerLoss();
        OnlyCopy.Place place = node.find("wal", OnlyCopy.payloadOf(victim));
        int at = Math.max(0, place.offset() - random.nextInt(150));
        node.drive.open(place.file()).write(at, ByteBuffer.allocate(512));
        node.drive.syncAll();
        node.host.start();
      } else {
        node.loseIndex(true);
      }
      node.host.crashAtDiskOperation(random.nextInt(1, 200), random.nextBoolean());
      for (int tries = 0; tries < 3; tries++) {
        node.acceptRisk();
      }
      node.drive.disarm();
      node.salvageAndRedrive();
    }
    done.addAll(node.drain());
    assertThat(done).containsExactlyInAnyOrderElementsOf(saved);
  }
}
