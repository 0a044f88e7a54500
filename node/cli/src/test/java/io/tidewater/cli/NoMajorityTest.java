package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What commands say while one node of three is left. */
@Timeout(180)
class NoMajorityTest {
  @TempDir static Path folder;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    var settings = new LocalCluster.Settings(folder).memoryBytes(512 << 20).quotaBytes(300 << 20);
    cluster = LocalCluster.start(settings);
    Run.on(cluster, "", "enqueue", "-t", "t", "-p", "waits").ok();
    cluster.kill(2);
    cluster.kill(3);
    String status;
    do {
      status = Run.on(cluster, "", "status").out();
    } while (!status.contains("no leader"));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anEnqueueWithNoAnswerNamesItsJob() throws Exception {
    Run run = Run.on(cluster, "", "enqueue", "-t", "t", "-p", "x", "--timeout", "8s", "--json");

    run.failedWith("may or may not be saved as ");
    JsonNode result = JsonMapper.shared().readTree(run.out());
    assertThat(result.path("status").asString()).isEqualTo("unknown");
    assertThat(run.err()).contains("saved as " + result.path("id").asString() + ": ");
  }

  @Test
  void aWorkerDoesNotTakeTheOutageForAnEmptyQueue() throws Exception {
    Run.on(cluster, "", "work", "-t", "u", "--until-idle", "1s", "--timeout", "8s", "--", "true")
        .failedWith("have no leader");
  }
}
