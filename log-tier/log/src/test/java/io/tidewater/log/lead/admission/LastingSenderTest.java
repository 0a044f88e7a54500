package io.tidewater.log.lead.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.lead.OwnedNumbers;
import io.tidewater.protocol.Origin;
import org.junit.jupiter.api.Test;

class LastingSenderTest {
  @Test
  void aLastingSenderStaysOneUnderEachTokenAndOthersDoNotBecomeOne() {
    var numbers = new OwnedNumbers();
    long sender = Origin.lastingSender(-5);
    long owned = numbers.keysOf(1L, sender).owned();
    assertThat(Origin.isLasting(owned)).isTrue();
    assertThat(owned).isNotIn(sender, numbers.keysOf(2L, sender).owned());
    assertThat(Origin.isLasting(numbers.keysOf(1L, -5).owned())).isFalse();
  }
}
