package io.tidewater.client.core;

import static io.tidewater.client.core.FakeCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Topology;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WorkerPlacesTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void aQueueThatWidensMovesWorkersOnlyToItsNewDispatchersAndEvenly() {
    Topology narrow = withWidth(7);
    Topology wide = withWidth(10);
    int[] workers = new int[10];
    for (int lot : new SplittableRandom(1).ints(10_000).toArray()) {
      int place = wide.placeOf(QUEUE, lot);
      workers[place]++;
      assertThat(place).isIn(narrow.placeOf(QUEUE, lot), 7, 8, 9);
    }
    for (int count : workers) {
      assertThat(count).isBetween(900, 1_100);
    }
  }

  private Topology withWidth(int width) {
    cluster.grow(10);
    cluster.publish(1, Map.of(QUEUE, width));
    return cluster.topology();
  }
}
