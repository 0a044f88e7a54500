package io.tidewater.model.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PlayerTest {
  /** Clocks are a minute apart, and the run is too short for a wait of that length. */
  private static final class SkewedDoor implements Door {
    @Override
    public CompletableFuture<Answer> send(Call call) {
      return CompletableFuture.completedFuture(new Answer.Unknown());
    }

    @Override
    public CompletableFuture<?> sleep(long millis) {
      return millis < skewMillis() ? CompletableFuture.allOf() : new CompletableFuture<>();
    }

    @Override
    public long nowNanos() {
      return 1_800_000_000_000_000_000L;
    }

    @Override
    public long skewMillis() {
      return 60_000;
    }

    @Override
    public long lateMillis() {
      return 0;
    }
  }

  @Test
  void aScriptWhoseTimeIsUpDoesNotWaitOutTheClocks() {
    var player = new Player(Script.parse("seed 1\npurge"), new SkewedDoor(), "s");
    CompletableFuture<?> played = player.play();
    assertThat(played).isNotDone();

    player.skipToEnding();

    assertThat(played).isCompleted();
  }
}
