package io.tidewater.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.core.Demand;
import io.tidewater.gateway.http.HttpError;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TypeListsTest {
  /** Room for 4,000 names, and for 3,000 lists of them. */
  private final TypeLists lists = new TypeLists(2_400_000);

  @Test
  void thousandsOfDifferentLongListsFitAndStayCompactInTheClient() {
    List<String> all = types("a");
    for (int poll = 0; poll < 3_000; poll++) {
      List<String> asked = all.subList(poll, all.size());

      List<String> kept = lists.keep(asked);

      assertThat(new Demand("q", kept, 1, 0).types()).isSameAs(kept);
      assertThat(List.copyOf(kept).equals(asked)).isTrue();
    }
  }

  @Test
  void namesThatDoNotFitAreRefusedUntilTheLastPollOfOthersEnds() {
    List<List<String>> kept = Stream.of("a", "b", "c", "d").map(p -> lists.keep(types(p))).toList();
    assertThatThrownBy(() -> lists.keep(types("e"))).isInstanceOf(HttpError.class);
    assertThat(lists.keep(List.of("short"))).containsExactly("short");

    kept.forEach(lists::release);

    assertThat(lists.keep(types("e"))).hasSize(4_000);
  }

  private static List<String> types(String prefix) {
    return IntStream.range(0, 4_000).mapToObj(i -> prefix + i).toList();
  }
}
