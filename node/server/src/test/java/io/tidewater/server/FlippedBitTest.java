package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One bit in each kind of file of a real node with no peer. LogTierTest has the spill files, where
 * a bit does cost its job. {@code -Dseed=N} tries other bits.
 */
@Timeout(180)
class FlippedBitTest {
  @TempDir static Path shared;
  @TempDir Path copy;

  @BeforeAll
  static void writeSample() throws IOException, InterruptedException {
    // A node that is idle for a few seconds empties its index's log, which leaves no bit to flip.
    for (int tries = 0; tries < 4; tries++) {
      Path folder = shared.resolve("sample" + tries);
      SampleWriter.write(folder, shared.resolve("sample.zip"));
      try (Stream<Path> files = Files.list(folder.resolve("data/index"))) {
        if (files.anyMatch(
            file -> file.toString().endsWith(".log") && file.toFile().length() > 0)) {
          return;
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "wal/.*|wal.synced",
        "control/.*",
        "index/.*\\.log",
        "index/.*\\.sst",
        "index/(MANIFEST.*|CURRENT|OPTIONS.*|IDENTITY|WRITTEN)",
        "index/blobs/.*"
      })
  void aBitInEachFileOfAKindCostsNoJobAndNoState(String kind) throws Exception {
    SampleCheck sample = new SampleCheck(shared.resolve("sample.zip"), copy);
    Path data = copy.resolve("data");
    List<Path> files;
    try (Stream<Path> tree = Files.walk(data)) {
      files =
          tree.filter(file -> data.relativize(file).toString().matches(kind))
              .filter(file -> file.toFile().length() > 0)
              .sorted()
              .toList();
    }
    assertThat(files).isNotEmpty();

    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      Files.write(file, bytes);
    }

    sample.checkWhole(/* crowded= */ true, /* marksLetters= */ true);
  }
}
