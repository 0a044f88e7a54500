package io.tidewater.log.store.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Background.Pool;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadGateTest {
  private record Reader(ReadGate gate) implements Program {
    @Override
    public void tick() {}

    @Override
    public void flush() {}
  }

  /** A read that outlived its replica would make a deleted file anew by opening it. */
  @Test
  void theGateIsIdleOnlyAfterTheReadsThatEarlierOnesLeadTo() {
    var world = new World(1);
    Host<Reader> host =
        world.addHost(1, platform -> new Reader(new ReadGate(platform.background())));
    host.start();
    ReadGate gate = host.program().gate();
    List<String> events = new ArrayList<>();

    host.execute(_ -> {
      gate.run(Pool.READ, () -> "first", _ -> gate.run(Pool.READ, () -> "second", events::add));
      gate.whenIdle(() -> events.add("idle"));
    });
    world.runFor(100);

    assertThat(events).containsExactly("second", "idle");
  }
}
