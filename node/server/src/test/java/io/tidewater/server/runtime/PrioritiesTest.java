package io.tidewater.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class PrioritiesTest {
  private static final int NICE_MAX = 19;
  private static final int NICE_FIELD_AFTER_NAME = 16;

  @ParameterizedTest(name = "{0} cores")
  @CsvSource({"2,10", "4,0"})
  void onlyASmallNodeLowersAThreadAndOnlyThatOne(int cores, int nicerBy) throws Exception {
    int usual = ownNice();
    var nice = new FutureTask<>(PrioritiesTest::ownNice);
    Thread.ofPlatform().start(Priorities.lowered(nice, cores));

    assertThat(nice.get()).isEqualTo(Math.min(usual + nicerBy, NICE_MAX));
    assertThat(ownNice()).isEqualTo(usual);
  }

  private static int ownNice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_AFTER_NAME]);
  }
}
