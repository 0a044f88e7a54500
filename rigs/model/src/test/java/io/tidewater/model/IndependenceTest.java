package io.tidewater.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class IndependenceTest {
  @Test
  void noOtherModuleIsOnTheModelsClassPath() {
    assertThat(getClass().getClassLoader().resources("io/tidewater"))
        .isNotEmpty()
        .allSatisfy(found -> assertThat(Path.of(found.toURI())).startsWith(Path.of("target")));
  }
}
