package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PullOrderTest {
  private static final TypeName TYPE = new TypeName(RelayRig.QUEUE, "type");
  private static final int JOBS = 1_500;

  private final RelayRig rig = new RelayRig();

  @Test
  void delayedJobsTakeTheirPlacesInAColdBacklog() {
    List<String> ids =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "job" + i)
            .filter(id -> rig.shardOf(id) == 1)
            .limit(JOBS)
            .toList();
    for (int i = 0; i < JOBS; i++) {
      rig.enqueue(ids.get(i), TYPE, i % 333 == 250 ? 1 : 0);
      rig.world.runFor(3);
    }
    rig.world.runFor(3_000);
    assertThat(rig.node.drive().list("spill")).isNotEmpty();

    for (int pulls = 0; pulls < JOBS / 50; pulls++) {
      rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPE)));
    }
    assertThat(rig.first.program().jobIds).isEqualTo(ids);
  }
}
