package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ReplacedException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ExitCodesTest {
  @Test
  void theSystemdUnitLeavesAReplacedNodeStopped() {
    int code = ServerCommand.explain(new ReplacedException(1));
    assertThat(Path.of("../../deploy/tidewater.service"))
        .content()
        .contains("\nRestartPreventExitStatus=" + code + "\n");
  }
}
