package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PythonRenewalTest {
  /** Holds the renewer at the moment between a job's arrival and its start, and then closes it. */
  private static final String SCRIPT =
      """
      import math, sys, threading
      from unittest.mock import Mock
      sys.path.insert(0, "../../client/python/src")
      from tidewater._worker import Worker

      def close():
          with worker._sooner:
              worker._closed.set()
              worker._sooner.notify()

      run = Mock(due_at=lambda: math.inf, tick=lambda now: threading.Thread(target=close).start())
      worker = Mock(_runs=[run], _sooner=threading.Condition(), _closed=threading.Event())
      Worker._renew(worker)
      print("renewed until closed")
      """;

  @Test
  void renewalsGoOnThoughNoHeldJobHasStarted() throws Exception {
    Process python =
        new ProcessBuilder("python3", "-B", "-c", SCRIPT).redirectErrorStream(true).start();
    try (var output = python.inputReader()) {
      assertThat(output.lines().toList()).containsExactly("renewed until closed");
    }
    assertThat(python.waitFor()).isZero();
  }
}
