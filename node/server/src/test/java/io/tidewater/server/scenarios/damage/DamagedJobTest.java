package io.tidewater.server.scenarios.damage;

import static io.tidewater.server.scenarios.OnlyCopy.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import io.tidewater.server.scenarios.OnlyCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With one copy, a damaged job holds up no other. */
class DamagedJobTest {
  private final OnlyCopy node = new OnlyCopy(1);
  private final List<String> ids = new ArrayList<>(ids("job", 600));

  private void damage(List<String> victims) throws IOException {
    node.save(ids);
    node.turnTheLogOver();
    node.host.crash();

    ids.removeAll(victims);
    for (String victim : victims) {
      node.garble("spill", victim);
    }
    node.host.start();
    node.awaitRecovery();
  }

  @Test
  void theRestOfItsTypeRuns() throws IOException {
    List<String> victims = List.copyOf(ids.subList(20, 320));
    damage(victims);
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
    assertShownAsDamaged(victims.getFirst());
  }

  @Test
  void soDoesTheRestOfItsOrderKey() throws IOException {
    List<String> line = ids("e", 5).stream().map(id -> OrderedId.whole("doc", id)).toList();
    node.save(line);
    node.turnTheLogOver();
    node.host.crash();
    node.garble("spill", line.get(1));
    node.host.start();
    node.awaitRecovery();

    assertThat(node.drain()).containsExactly(line.get(0), line.get(2), line.get(3), line.get(4));
    assertShownAsDamaged(line.get(1));
  }

  @Test
  void itsShardCanSplitAndLeaveTheNode() throws IOException {
    // A split gives the highest hashes away.
    String victim =
        ids.stream().max(Comparator.comparingLong(id -> JobKey.hashOf(id))).orElseThrow();
    damage(List.of(victim));
    node.growUntilSplit();
    assertShownAsDamaged(victim);
    node.moveEverythingAway();
    assertShownAsDamaged(victim);

    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  private void assertShownAsDamaged(String id) {
    assertThat(node.cluster.lookUp(id))
        .singleElement()
        .extracting(JobView::lastError)
        .asString()
        .startsWith("damaged");
  }
}
