package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  /** Of so many random pairs, about eleven would overlap. */
  @Test
  void noneIsGivenOutAgainThoughNoNodeListensOnIt() {
    List<Integer> ports =
        IntStream.range(0, 400)
            .map(_ -> LocalCluster.findFreePorts(2))
            .flatMap(first -> IntStream.of(first, first + 1))
            .boxed()
            .toList();

    assertThat(ports).doesNotHaveDuplicates();
  }
}
