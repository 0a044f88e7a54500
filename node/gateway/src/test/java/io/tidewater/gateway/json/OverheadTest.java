package io.tidewater.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OverheadTest {
  @Test
  void onlyBracesAndColonsCountWhereverTheyStand() {
    SplittableRandom random = new SplittableRandom(1);
    long ofBrace = JsonInput.overheadOf(new byte[] {'{'}, 0, 1);
    long ofColon = JsonInput.overheadOf(new byte[] {':'}, 0, 1);
    assertThat(ofBrace).isGreaterThan(ofColon);
    assertThat(ofColon).isPositive();
    for (int round = 0; round < 2_000; round++) {
      byte[] bytes = new byte[200];
      random.nextBytes(bytes);
      int from = random.nextInt(bytes.length);
      int to = random.nextInt(from, bytes.length + 1);
      long expected = 0;
      for (int at = from; at < to; at++) {
        expected += bytes[at] == '{' ? ofBrace : bytes[at] == ':' ? ofColon : 0;
      }
      assertThat(JsonInput.overheadOf(bytes, from, to)).isEqualTo(expected);
    }
  }
}
