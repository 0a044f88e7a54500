package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PythonErrorsTest {
  /** A process pool pickles whatever its child raises. */
  private static final String SCRIPT =
      """
      import pickle, sys
      sys.path.insert(0, "../../client/python/src")
      from tidewater._errors import BoundRequired, JobFailure, NotDone, Unknown

      for error in [
          JobFailure.permanent("not an image"),
          JobFailure.retry_in(2, "busy"),
          JobFailure.snooze(3),
          NotDone("invalid", "no type", "a"),
          Unknown("timeout", "no answer", "b"),
          BoundRequired("name an end", 5),
      ]:
          copy = pickle.loads(pickle.dumps(error))
          print((type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error)))
      """;

  @Test
  void eachComesWholeFromAChildProcess() throws Exception {
    Process python =
        new ProcessBuilder("python3", "-B", "-c", SCRIPT).redirectErrorStream(true).start();
    try (var output = python.inputReader()) {
      assertThat(output.lines().toList()).hasSize(6).containsOnly("True");
    }
    assertThat(python.waitFor()).isZero();
  }
}
