package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SideLockTest {
  private final SideLock lock = new SideLock();
  private final List<String> calls = new ArrayList<>();

  @Test
  void anotherThreadNeverWaitsForAStepAndItsCallsPrecedeTheNext() {
    lock.run(() -> {
      CompletableFuture.runAsync(
              () -> {
                lock.leave(() -> calls.add("left"));
                lock.runOrLeave(() -> calls.add("tried"));
              })
          .orTimeout(30, TimeUnit.SECONDS)
          .join();
      lock.run(() -> calls.add("within the step"));
    });
    lock.run(() -> calls.add("next step"));

    assertThat(calls).containsExactly("within the step", "left", "tried", "next step");
  }

  @Test
  void betweenStepsACallIsMadeAtOnceAndInOrder() {
    lock.leave(() -> calls.add("left"));
    assertThat(calls).isEmpty();

    lock.runOrLeave(() -> calls.add("tried"));
    assertThat(calls).containsExactly("left", "tried");
  }
}
