package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OpenRequestsTest {
  @Test
  void itAnswersAsAMapDoes() {
    var random = new SplittableRandom(1);
    var open = new OpenRequests<Integer>();
    Map<Long, Integer> expected = new HashMap<>();
    for (int step = 0; step < 5_000; step++) {
      long id = random.nextLong(-1, 5);
      assertThat(open.contains(id)).isEqualTo(expected.containsKey(id));
      if (random.nextBoolean()) {
        assertThat(open.remove(id)).isEqualTo(expected.remove(id));
      } else if (expected.putIfAbsent(id, step) == null) {
        open.add(id, step);
      }
      assertThat(open.values())
          .hasSize(open.size())
          .containsExactlyInAnyOrderElementsOf(expected.values());
    }
  }
}
