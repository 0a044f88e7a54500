package io.tidewater.server.scenarios.damage;

import static io.tidewater.server.scenarios.OnlyCopy.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With one copy, damage in the write-ahead log costs the job that it hit, and nothing else. */
class DamagedLogTest {
  @ParameterizedTest(name = "after a backlog of {0}")
  @ValueSource(ints = {0, 600})
  void whatHappenedToJobsAfterTheDamageStands(int backlog) throws IOException {
    OnlyCopy node = new OnlyCopy(1);
    List<String> waiting = new ArrayList<>(ids("job", backlog + 30));
    // The second time, the shard has had a loss accepted before.
    for (String victim : List.of("victim", "second")) {
      node.save(victim.equals("victim") ? waiting : List.of());
      node.save(List.of(victim));
      waiting.removeAll(node.work(5, 1_000));
      node.cluster.cancel(SmallCluster.QUEUE, waiting.removeLast());
      waiting.add("after-" + victim);
      node.save(List.of(waiting.getLast()));
      node.host.crash();
      node.garble("wal", victim);
      node.host.start();
      node.salvageAndRedrive();
    }
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(waiting);
  }

  @Test
  void withNoRoomForACopyOfTheLogTheNodeMovesItAndCutsNothing() throws IOException {
    OnlyCopy node = new OnlyCopy(1);
    List<String> ids = new ArrayList<>(ids("job", 600));
    node.save(ids);
    node.host.crash();
    node.garble("wal", ids.remove(590));
    node.drive.list("").stream()
        .filter(name -> name.startsWith("ballast"))
        .forEach(node.drive::delete);
    node.drive.setCapacityBytes(node.drive.usedBytes());
    node.host.start();
    node.world.runFor(3_000);
    node.drive.setCapacityBytes(Long.MAX_VALUE);
    node.salvageAndRedrive();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(node.stops.getFirst()).hasMessageContaining("no room to copy it");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void damageInTheLastBatchIsNotTakenForATornWriteAfterAPowerCut(long seed) throws IOException {
    OnlyCopy node = new OnlyCopy(seed);
    node.save(ids("job", 5));
    node.host.powerLoss();
    node.garble("wal", "job4");
    node.host.start();
    node.world.runFor(5_000);
    assertThat(node.cluster.node(1).stats(false).replicas())
        .anyMatch(replica -> replica.shard() == 1 && replica.trouble().contains("may be gone"));
  }

  @Test
  void aFirstSegmentThatHasLostItsHeaderIsSalvagedToo() throws IOException {
    OnlyCopy node = new OnlyCopy(1);
    List<String> ids = ids("job", 50);
    node.save(ids);
    node.host.crash();
    node.drive.garble(node.find("wal", OnlyCopy.payloadOf("job0")).file(), 20);
    node.host.start();
    node.salvageAndRedrive();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }
}
