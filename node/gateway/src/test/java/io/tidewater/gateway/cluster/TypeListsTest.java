package io.tidewater.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.core.Demand;
import io.tidewater.gateway.http.HttpError;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TypeListsTest {
  /** Room for one list of 4,000 types. */
  private final TypeLists lists = new TypeLists(400_000);

  @Test
  void equalListsInAnyOrderAreKeptOnceAllTheWayIntoTheClient() {
    List<String> first = lists.share(types("a")).types();

    for (int poll = 0; poll < 30; poll++) {
      List<String> next = lists.share(types("a").reversed()).types();
      assertThat(new Demand("q", next, 1, 0).types()).isSameAs(first);
    }
  }

  @Test
  void aListThatDoesNotFitIsRefusedUntilTheLastPollOfAnotherEnds() {
    TypeLists.Shared one = lists.share(types("a"));
    TypeLists.Shared two = lists.share(types("a"));
    one.release();
    assertThatThrownBy(() -> lists.share(types("b"))).isInstanceOf(HttpError.class);
    assertThat(lists.share(List.of("short")).types()).containsExactly("short");

    two.release();

    assertThat(lists.share(types("b")).types()).hasSize(4_000);
  }

  private static List<String> types(String prefix) {
    return IntStream.range(0, 4_000).mapToObj(i -> prefix + i).toList();
  }
}
