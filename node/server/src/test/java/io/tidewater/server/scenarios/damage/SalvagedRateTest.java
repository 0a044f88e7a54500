package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.Rules;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A salvage forgets when a rate last started a job, but the rate holds from then on. */
class SalvagedRateTest {
  private final OnlyCopy node = new OnlyCopy(1);

  @ParameterizedTest(name = "one in {0} s, index readable: {1}")
  @CsvSource({"1, true", "1, false", "20, true", "20, false"})
  void onlyTheFirstStartAfterASalvageMayBeEarly(int seconds, boolean readable) {
    node.turnTheLogOver();
    new Rules(node.cluster).setPolicy(TypeName.ANY, Policy.EMPTY.withRate(1.0 / seconds));
    node.save(List.of("first", "second", "third"));
    assertThat(node.work(1, 3_000)).containsExactly("first");

    node.loseIndex(readable);
    node.salvageAndRedrive();

    long secondMillis = nextStartWithin(1_000L * seconds + 5_000);
    long thirdMillis = nextStartWithin(1_000L * seconds + 5_000);
    assertThat(thirdMillis - secondMillis).isGreaterThan(1_000L * seconds - 50);
  }

  private long nextStartWithin(long millis) {
    long deadline = node.world.nowMillis() + millis;
    while (node.work(1, 1_000).isEmpty()) {
      assertThat(node.world.nowMillis()).isLessThan(deadline);
      node.world.runFor(1);
    }
    return node.world.nowMillis();
  }
}
