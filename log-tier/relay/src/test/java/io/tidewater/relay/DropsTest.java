package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new leader learns from a read which of a dispatcher's jobs have been replaced. */
class DropsTest {
  @Test
  void nothingIsConfirmedUntilWhatThatReadFindsHasBeenTaken() {
    List<String> confirmed = new ArrayList<>();
    Drops drops = new Drops(true);
    drops.await(() -> confirmed.add("before the round"));
    drops.opened(0);
    drops.taken(0);
    drops.await(() -> confirmed.add("during the read"));
    drops.sentIn(1);
    drops.checked();
    assertThat(confirmed).isEmpty();

    drops.taken(1);
    assertThat(confirmed).containsExactly("before the round", "during the read");
  }
}
