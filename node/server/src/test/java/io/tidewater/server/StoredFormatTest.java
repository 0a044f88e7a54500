package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Admin;
import io.tidewater.client.Selections;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens data directories with the calendar set to when they were written, so none ever ages. */
@Timeout(180)
class StoredFormatTest {

  @TempDir Path copy;

  @ParameterizedTest
  @CsvSource({
    "data-0.1.0.zip, 1, false",
    "data-index-2.zip, 2, false",
    "data-index-3.zip, 3, false",
    "data-index-4.zip, 4, false",
    "data-0.3.0.zip, 4, false",
    "data-0.4.0.zip, 4, true"
  })
  void aReleasesDataDirectoryOpensWhole(String name, int indexVersion, boolean marksLetters)
      throws Exception {
    checkWhole(Path.of("src/test/resources/formats", name), indexVersion, marksLetters);
  }

  @ParameterizedTest(name = "it is abandoned: {0}")
  @ValueSource(booleans = {false, true})
  void aRestoreKeepsWhichLettersMayLackMarks(boolean isAbandoned) throws Exception {
    new SampleCheck(Path.of("src/test/resources/formats/data-0.3.0.zip"), copy)
        .checkWhatIsSpilled();
    Path backup = copy.resolve("backup");
    Instant later = Sample.WRITTEN_AT.plus(Duration.ofMinutes(10));
    try (DatedNode upgraded = DatedNode.start(copy.resolve("data"), later)) {
      upgraded.onceUpgraded().client().admin().backups().write(backup, _ -> {});
    }

    try (DatedNode restored = DatedNode.start(copy.resolve("restored"), later.plusSeconds(600))) {
      Admin admin = restored.client().admin();
      if (isAbandoned) {
        byte[] whole = Files.readAllBytes(backup);
        var cut = new ByteArrayInputStream(whole, 0, whole.length - 1);
        assertThatThrownBy(() -> admin.backups().restore(cut, /* merge= */ false, _ -> {}))
            .hasMessageContaining("cut short");
        admin.backups().abandonRestore();
      } else {
        admin.backups().restore(backup, /* merge= */ false, _ -> {});
      }

      assertThat(admin.redrive(Selections.all()).run()).isZero();
      assertThat(admin.listDead(Selections.all(), 1_000, null).jobs()).isNotEmpty();
    }
  }

  /** Leaves the archive behind, to be committed with a release. */
  @Test
  void thisVersionsDataDirectoryOpensWhole(@TempDir Path scratch) throws Exception {
    Path archive = Path.of("target/data.zip");
    SampleWriter.write(scratch, archive, LargeBacklog.JOBS);
    checkWhole(archive, 4, /* marksLetters= */ true);
  }

  private void checkWhole(Path archive, int indexVersion, boolean marksLetters)
      throws IOException, InterruptedException {
    SampleCheck sample = new SampleCheck(archive, copy);
    sample.checkWhatIsSpilled();
    if (indexVersion >= 4) {
      sample.checkAndDrainKeptSegments();
    }
    sample.checkWhole(indexVersion >= 2, marksLetters);
    assertThat(copy.resolve("data/damaged")).doesNotExist();
  }
}
