package io.tidewater.log.lead.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.lines.Line;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrontTest {
  private record Note(List<String> ran, String name) implements Runnable {
    @Override
    public void run() {
      ran.add(name);
    }
  }

  @Test
  void equalActionsWaitForAReadOnceAndOnlyTheFirstStartsIt() {
    List<String> ran = new ArrayList<>();
    Front front = new Front(new Line(1, 1));

    assertThat(front.awaitRead(new Note(ran, "review"))).isTrue();
    assertThat(front.awaitRead(new Note(ran, "review"))).isFalse();
    assertThat(front.awaitRead(new Note(ran, "lease"))).isFalse();
    front.endRead(10).forEach(Runnable::run);

    assertThat(ran).containsExactly("review", "lease");
    assertThat(front.awaitRead(new Note(ran, "review"))).isTrue();
  }
}
