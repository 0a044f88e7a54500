package io.tidewater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.Run;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnstoredRunsTest {
  @Test
  void anEarlierRunWithAFarHigherNumberStopsNoNode() {
    List<Runs> made = new ArrayList<>();
    new World(1)
        .addHost(
            1,
            platform -> {
              made.add(new Runs(platform));
              return new Program() {};
            })
        .start();
    Runs runs = made.getFirst();
    runs.tookPart();

    assertThat(runs.learn(new Run(1, 9, 7, 0, Long.MAX_VALUE / 2))).isEqualTo(Runs.News.RENUMBERED);
    assertThat(runs.own().number()).isEqualTo(10);
  }
}
