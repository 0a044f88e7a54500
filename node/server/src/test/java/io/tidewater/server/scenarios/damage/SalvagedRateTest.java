package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The starts from before the salvage of an only copy count against a rate after it. */
class SalvagedRateTest {
  private final OnlyCopy node = new OnlyCopy(1);

  @ParameterizedTest(name = "one in {0} s, index readable: {1}")
  @CsvSource({"1, true", "1, false", "20, true", "20, false"})
  void aStartInTheOldLogStillCounts(int seconds, boolean readable) {
    node.turnTheLogOver();
    assertSpacedAround(seconds, () -> node.loseIndex(readable));
  }

  @Test
  void soDoesOneInTheOldIndex() {
    assertSpacedAround(20, () -> loseIndexLater(true));
  }

  @Test
  @ExpectedToFail(value = "salvage-forgets-starts", withExceptions = AssertionError.class)
  void soItDoesIfThatCannotBeRead() {
    assertSpacedAround(20, () -> loseIndexLater(false));
  }

  private void loseIndexLater(boolean readable) {
    node.turnTheLogOver();
    node.loseIndex(readable);
  }

  private void assertSpacedAround(int seconds, Runnable loss) {
    new Rules(node.cluster).setPolicy(TypeName.ANY, Policy.EMPTY.withRate(1.0 / seconds));
    node.save(List.of("first", "second"));
    assertThat(node.work(1, 3_000)).containsExactly("first");
    long dueMillis = node.world.nowMillis() + 1_000L * seconds;

    loss.run();
    node.awaitRecovery();

    while (node.work(1, 1_000).isEmpty()) {
      assertThat(node.world.nowMillis()).isLessThan(dueMillis + 5_000);
      node.world.runFor(1);
    }
    assertThat(node.world.nowMillis()).isGreaterThan(dueMillis - 50);
  }
}
