package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClonedNodeTest {
  private static final String SNAPSHOT = "kill -STOP $0; cp -a \"$1\" \"$2\"; kill -CONT $0";

  @Test
  void aCloneThatAdvertisesALiveNodesAddressIsTurnedAway(@TempDir Path directory) throws Exception {
    var settings =
        new LocalCluster.Settings(directory).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      Process live = cluster.processOf(3);
      List<String> command = new ArrayList<>(cluster.nodes().getLast().command());
      String copy = directory.resolve("clone").toString();
      String data = command.set(command.indexOf("--data") + 1, copy);
      String elsewhere = "127.0.0.1:" + LocalCluster.findFreePorts(2);
      String address = command.set(command.indexOf("--listen") + 1, elsewhere);
      command.addAll(List.of("--advertise", address));
      new ProcessBuilder("sh", "-c", SNAPSHOT, Long.toString(live.pid()), data, copy)
          .start()
          .waitFor();

      Process clone = new ProcessBuilder(command).start();
      try {
        CompletableFuture.anyOf(live.onExit(), clone.onExit())
            .completeOnTimeout(clone, 60, TimeUnit.SECONDS)
            .join();

        assertThat(live.isAlive()).as("the live node runs").isTrue();
        assertThat(clone.isAlive()).isFalse();
        assertThat(clone.errorReader().readAllAsString()).contains("is in use by the node at");
      } finally {
        clone.destroyForcibly().waitFor();
      }
    }
  }
}
