package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JobFinderTest {
  private int sent;
  private int answered;

  @Test
  void noLookUpWaitsBehindThousands() {
    var finder =
        new JobFinder(name -> {
          assertThat(sent++ - answered).isLessThan(100);
          return () -> {
            answered++;
            return Optional.empty();
          };
        });

    finder.find(Collections.nCopies(4_000, new JobName("q", "id")));

    assertThat(answered).isEqualTo(4_000);
  }
}
