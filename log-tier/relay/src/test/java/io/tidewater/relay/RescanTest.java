package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.TypeName;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader with more types than it gives lanes in one step. */
class RescanTest {
  private static final List<TypeName> TYPES =
      IntStream.range(0, 310).mapToObj(i -> new TypeName(RelayRig.QUEUE, "type" + i)).toList();

  private final RelayRig rig = new RelayRig(10);

  @ParameterizedTest(name = "spilled between two steps: {0}")
  @ValueSource(booleans = {false, true})
  void everyJobIsFoundThoughNotAtOnce(boolean spills) {
    TYPES.forEach(name -> rig.enqueue(name, 0));
    rig.node.crash();
    rig.node.start();
    rig.world.await("the node leads", () -> rig.node.program().leadsAll(), 10_000);
    rig.world.await("a first step", () -> !typesWithLanes().isEmpty(), 1_000);
    rig.node.execute(node -> node.ticksRelays = false);
    assertThat(typesWithLanes()).hasSizeLessThan(TYPES.size());

    for (int i = 0; spills && i < 100; i++) {
      rig.enqueue(new NewJob("big" + i, "other", "big", 0, 0, Map.of(), new byte[100_000]));
    }
    rig.node.execute(node -> node.ticksRelays = true);
    rig.world.runFor(2_000);
    rig.ask(rig.first, dispatcher -> dispatcher.list(RelayRig.QUEUE, List.of()));

    assertThat(rig.first.program().listed).containsExactlyInAnyOrderElementsOf(TYPES);
  }

  private Set<TypeName> typesWithLanes() {
    Set<TypeName> names = new HashSet<>();
    rig.node
        .program()
        .attached
        .forEach(each -> each.forEachOldestDue((name, _) -> names.add(name)));
    return names;
  }
}
