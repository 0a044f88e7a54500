package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens data directories with the calendar set to when they were written, so none ever ages. */
@Timeout(180)
class StoredFormatTest {

  @TempDir Path copy;

  @ParameterizedTest
  @CsvSource({
    "data-0.1.0.zip, 1",
    "data-index-2.zip, 2",
    "data-index-3.zip, 3",
    "data-index-4.zip, 4",
    "data-0.3.0.zip, 4",
    "data-0.4.0.zip, 4"
  })
  void aReleasesDataDirectoryOpensWhole(String name, int indexVersion) throws Exception {
    checkWhole(Path.of("src/test/resources/formats", name), indexVersion);
  }

  /** Leaves the archive behind, to be committed with a release. */
  @Test
  void thisVersionsDataDirectoryOpensWhole(@TempDir Path scratch) throws Exception {
    Path archive = Path.of("target/data.zip");
    SampleWriter.write(scratch, archive, LargeBacklog.JOBS);
    checkWhole(archive, 4);
  }

  private void checkWhole(Path archive, int indexVersion) throws IOException, InterruptedException {
    SampleCheck sample = new SampleCheck(archive, copy);
    sample.checkWhatIsSpilled();
    if (indexVersion >= 4) {
      sample.checkAndDrainKeptSegments();
    }
    sample.checkWhole(indexVersion >= 2);
    assertThat(copy.resolve("data/damaged")).doesNotExist();
  }
}
