package io.tidewater.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderedIdTest {
  @ParameterizedTest
  @ValueSource(strings = {"k", "~", "a~b/c", "é😀", "~01abcdef~k~"})
  void anyKeyAndNameComeBackAndTheKeyAloneChoosesTheShard(String text) {
    var id = new OrderedId(text, text);
    assertThat(OrderedId.parse(id.toString())).isEqualTo(id);
    assertThat(JobKey.hashOf(id.toString()))
        .isEqualTo(JobKey.hashOf(new OrderedId(text, "other").toString()));
  }

  /** Stored IDs have it. */
  @Test
  void theFormNeverChanges() {
    assertThat(new OrderedId("message-42", "edit-1")).hasToString("~0a39c022~message-42~edit-1");
  }

  @Test
  void anIdThatDiffersInAnyCharacterBeforeTheNameHasNoKey() {
    String id = new OrderedId("message-42", "").toString();
    for (int at = 0; at < id.length(); at++) {
      char other = id.charAt(at) == '1' ? '2' : '1';
      assertThat(OrderedId.parse(id.substring(0, at) + other + id.substring(at + 1))).isNull();
      assertThat(OrderedId.parse(id.substring(0, at))).isNull();
    }
  }
}
