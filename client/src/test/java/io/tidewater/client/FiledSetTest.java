package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiledSetTest {
  @Test
  void itHasJustWhatWasAddedAsItGrows(@TempDir Path folder) throws IOException {
    try (var set = new FiledSet(folder)) {
      set.add(0);
      for (int i = 0; i < 50_000; i += 2) {
        set.add(FiledSet.hashOf(7, i));
      }

      assertThat(set.contains(0)).isTrue();
      for (int i = 0; i < 50_000; i++) {
        assertThat(set.contains(FiledSet.hashOf(7, i))).isEqualTo(i % 2 == 0);
      }
    }
    assertThat(folder).isEmptyDirectory();
  }
}
