package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** {@code -Dseeds=N} and {@code -DfirstSeed=S} choose the runs; {@code -Dtrace} prints them. */
class RandomFaultsTest {
  @Test
  void noCommittedEntryIsLostAndEveryGroupRecovers() {
    long first = Long.getLong("firstSeed", 1);
    List<String> failures =
        LongStream.range(first, first + Long.getLong("seeds", 150))
            .parallel()
            .mapToObj(RandomFaultsTest::failureOf)
            .filter(Objects::nonNull)
            .toList();
    assertThat(failures).as("%d failing seeds", failures.size()).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    RandomFaults one = new RandomFaults(7);
    RandomFaults other = new RandomFaults(7);
    one.run();
    other.run();
    assertThat(one.world().fingerprint()).isEqualTo(other.world().fingerprint());
  }

  @Test
  void theRunsMeetDisksThatReallyAreFull() {
    assertThat(LongStream.rangeClosed(1, 150).anyMatch(RandomFaultsTest::meetsAFullDisk)).isTrue();
  }

  private static boolean meetsAFullDisk(long seed) {
    RandomFaults run = new RandomFaults(seed);
    run.run();
    return run.world().counts().containsKey("write refused by a full disk");
  }

  static @Nullable String failureOf(long seed) {
    try {
      RandomFaults run = new RandomFaults(seed);
      if (System.getProperty("trace") != null) {
        run.world().traceTo(System.out::println);
      }
      run.run();
      return null;
    } catch (RuntimeException | AssertionError e) {
      List<StackTraceElement> frames = List.of(e.getStackTrace());
      return "seed %d: %s at %s%n"
          .formatted(seed, e, frames.subList(0, Math.min(6, frames.size())));
    }
  }
}
