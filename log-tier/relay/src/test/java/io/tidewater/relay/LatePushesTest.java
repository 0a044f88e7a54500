package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.TypeName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatePushesTest {
  private static final TypeName TYPE = new TypeName(RelayRig.QUEUE, "type");
  private static final String FIRST = OrderedId.whole("key", "first");
  private static final String SECOND = OrderedId.whole("key", "second");

  private final RelayRig rig = new RelayRig();

  @Test
  void aJobThatGetsItsTurnNeedsNoPull() {
    passTurnOn(1 << 20);

    assertThat(rig.first.program().jobIds).containsExactly(SECOND);
    assertThat(rig.first.program().waiting).doesNotContain(TYPE);
  }

  /** The larger credit covers the job's record, which is all that is known before it is read. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void withoutCreditItIsAnnouncedAndPulled(int creditBytes) {
    passTurnOn(creditBytes);
    assertThat(rig.first.program().jobIds).isEmpty();
    assertThat(rig.first.program().waiting).contains(TYPE);

    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPE)));
    assertThat(rig.first.program().jobIds).containsExactly(SECOND);
  }

  private void passTurnOn(long creditBytes) {
    rig.first.program().creditBytes = creditBytes;
    // This opens the session of the key's shard.
    rig.enqueue("key", new TypeName(RelayRig.QUEUE, "other"), 0);
    rig.world.runFor(300);
    rig.enqueue(FIRST, TYPE, 60_000);
    rig.enqueue(SECOND, TYPE, 0);
    rig.cancel(FIRST, TYPE);
    rig.world.runFor(300);
  }
}
