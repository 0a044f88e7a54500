package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class SalvagedJobsTest {
  @Test
  void anOperatorCountsListsAndRedrivesThemApartFromOtherDeadLetters(@TempDir Path folder)
      throws Exception {
    var settings = new LocalCluster.Settings(folder).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings);
        Tidewater client = Tidewater.builder(cluster.addresses()).connect()) {
      cluster.stop(3);
      client.enqueue(JobRequest.of("t", "").id("failed"));
      Run.on(cluster, "", "work", "--count", "1", "--permanent-exit", "1", "--", "false");
      client.enqueue(JobRequest.of("t", "").id("waiting"));
      String groups =
          client.admin().topology().map().groups().stream()
              .map(group -> String.valueOf(group.id()))
              .collect(Collectors.joining(","));

      loseTwoDisksAndGiveTheSurvivorTheFilesOfOne(cluster, folder);
      for (String group : groups.split(",", -1)) {
        awaitStatus(cluster, "accept-risk " + group);
      }
      Run.on(cluster, "", "node", "accept-risk", groups, "--yes").ok();

      awaitStatus(cluster, "0 unfinished, 2 dead; 3 of 3 nodes ready");
      awaitStatus(cluster, "to be redriven or deleted: 1");
      while (!get(cluster.nodes(), "/metrics").contains("tidewater_jobs_salvaged 1")) {
        Thread.sleep(100); // The lead may move between two nodes' answers.
      }
      assertThat(get(cluster.nodes(), "/v1/stats")).contains("\"salvaged\":1");
      assertThat(get(cluster.nodes(), "/v1/dead?salvaged=true"))
          .contains("waiting")
          .doesNotContain("failed");
      assertThat(Run.on(cluster, "", "dead", "redrive", "--all", "--salvaged").ok())
          .contains("1 redriven");
      assertThat(Run.on(cluster, "", "dead", "list").ok())
          .contains("failed")
          .doesNotContain("waiting");
    }
  }

  private static void loseTwoDisksAndGiveTheSurvivorTheFilesOfOne(LocalCluster cluster, Path folder)
      throws Exception {
    for (LocalCluster.Node node : cluster.nodes().subList(0, 2)) {
      cluster.kill(node.id());
      Files.move(Path.of(node.data()), folder.resolve("lost" + node.id()));
    }
    Path aside = Files.createDirectories(Path.of(cluster.nodes().getLast().data(), "damaged", "1"));
    for (String name : List.of("control", "wal", "index", "spill")) {
      if (Files.exists(folder.resolve("lost1", name))) {
        Files.move(folder.resolve("lost1", name), aside.resolve(name));
      }
    }
    for (LocalCluster.Node node : cluster.nodes()) {
      cluster.restart(node.id());
    }
  }

  private static void awaitStatus(LocalCluster cluster, String text) throws Exception {
    String status = "";
    for (int tries = 0; tries < 60 && !status.contains(text); tries++) {
      status = Run.on(cluster, "", "status").out();
    }
    assertThat(status).contains(text);
  }

  private static String get(List<LocalCluster.Node> nodes, String path) throws Exception {
    StringBuilder replies = new StringBuilder();
    for (LocalCluster.Node node : nodes) {
      try (InputStream reply = URI.create(node.http() + path).toURL().openStream()) {
        replies.append(new String(reply.readAllBytes(), UTF_8));
      }
    }
    return replies.toString();
  }
}
