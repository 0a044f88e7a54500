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
  @CsvSource({"data-0.1.0.zip, false", "data-index-2.zip, true", "data-index-3.zip, true"})
  void aReleasesDataDirectoryOpensWhole(String name, boolean crowded) throws Exception {
    checkWhole(Path.of("src/test/resources/formats", name), crowded);
  }

  /** Leaves the archive behind, to be committed with a release. */
  @Test
  void thisVersionsDataDirectoryOpensWhole(@TempDir Path scratch) throws Exception {
    Path archive = Path.of("target/data.zip");
    SampleWriter.write(scratch, archive);
    checkWhole(archive, true);
  }

  private void checkWhole(Path archive, boolean crowded) throws IOException, InterruptedException {
    SampleCheck sample = new SampleCheck(archive, copy);
    sample.checkWhatIsSpilled();
    sample.checkWhole(crowded);
    assertThat(copy.resolve("data/damaged")).doesNotExist();
  }
}
