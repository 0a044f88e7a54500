package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.server.Founder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Nodes as processes: killed, stopped, damaged and reopened. */
@Timeout(240)
class ClusterLifeTest {
  private static final int JOBS = 200;

  @TempDir Path folder;

  private LocalCluster.Settings settings() {
    return new LocalCluster.Settings(folder)
        .quotaBytes(300 << 20)
        .dispatchBytes(8 << 20)
        .memoryBytes(512 << 20);
  }

  private static Set<String> enqueue(Tidewater client, String prefix) {
    return IntStream.range(0, JOBS)
        .mapToObj(i -> client.enqueueAsync(JobRequest.of("t", new byte[5_000]).id(prefix + i)))
        .toList()
        .stream()
        .map(receipt -> receipt.join().id())
        .collect(Collectors.toSet());
  }

  private static Set<String> drain(Tidewater client, int jobs) throws InterruptedException {
    Set<String> ran = ConcurrentHashMap.newKeySet();
    CountDownLatch left = new CountDownLatch(jobs);
    try (var _ =
        client
            .worker()
            .onAny(job -> {
              if (ran.add(job.id())) {
                left.countDown();
              }
            })
            .start()) {
      left.await(60, TimeUnit.SECONDS);
    }
    return ran;
  }

  @Test
  void jobsOutliveAKillAStopAndADamagedIndex() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(settings());
        Tidewater client = Tidewater.builder(cluster.addresses()).connect()) {
      Set<String> saved = new HashSet<>(enqueue(client, "a"));
      cluster.kill(1);
      saved.addAll(enqueue(client, "b"));

      Path data = Path.of(cluster.nodes().getFirst().data());
      Files.writeString(data.resolve("index/CURRENT"), "rubbish");
      cluster.restart(1);
      cluster.awaitReady(1);
      assertThat(cluster.logOf(1)).content().contains("Moving this node's replicas");

      assertThat(cluster.stop(2)).as("the exit code after SIGTERM").isZero();
      saved.addAll(enqueue(client, "c"));
      assertThat(drain(client, saved.size())).isEqualTo(saved).hasSize(3 * JOBS);
    }
  }

  @Test
  void devDescribesItsNodesStopsThemAndReopensOnOtherPorts() throws Exception {
    Process dev =
        Run.command(
                "dev",
                "--nodes",
                "3",
                "--dir",
                folder.toString(),
                "--port",
                "0",
                "--disk-quota",
                "300MB",
                "--dispatch-memory",
                "8MB")
            .start();
    Set<String> saved;
    JsonNode nodes;
    try {
      assertThat(dev.inputReader().readLine()).startsWith("ready");
      nodes = JsonMapper.shared().readTree(folder.resolve("cluster.json")).get("nodes");
      assertThat(nodes).hasSize(3);
      assertThat(nodes.get(0).propertyNames())
          .containsExactlyInAnyOrder("id", "pid", "address", "http", "data", "command");
      try (Tidewater client = Tidewater.connect(nodes.get(2).get("address").asString())) {
        saved = enqueue(client, "a");
      }
    } finally {
      dev.destroy();
      dev.waitFor();
    }
    assertThat(nodes).allMatch(node -> ProcessHandle.of(node.get("pid").asLong()).isEmpty());

    try (LocalCluster cluster = LocalCluster.start(settings());
        Tidewater client = Tidewater.builder(cluster.addresses()).connect()) {
      assertThat(drain(client, JOBS)).isEqualTo(saved);
    }
  }

  @Test
  void aRemovedNodeExitsZeroSoThatNoSupervisorRestartsIt() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(settings().nodes(2))) {
      Run.on(cluster, "", "node", "remove", "2", "--wait").ok();
      assertThat(cluster.processOf(2).waitFor()).isZero();
      cluster.restart(2);
      assertThat(cluster.processOf(2).waitFor()).as("when started again").isZero();
      assertThat(cluster.logOf(2)).content().contains("node 2 was removed");
    }
    try (LocalCluster reopened = LocalCluster.start(settings().nodes(2))) {
      Run.on(reopened, "", "enqueue", "-t", "t", "-p", "x").ok();
    }
  }

  @Test
  void aDrainThatHasNowhereToGoDoesNotWaitForEver() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(settings())) {
      Process drain =
          Run.command(cluster, "node", "drain", "2", "--wait").redirectErrorStream(true).start();
      try {
        assertThat(drain.waitFor(30, TimeUnit.SECONDS)).as("it ends").isTrue();
        assertThat(drain.exitValue()).isOne();
        assertThat(drain.getInputStream()).asString(UTF_8).contains("add a node");
      } finally {
        drain.destroy();
      }
    }
  }

  @Test
  void statusFailsWhileHashesHaveNoShard() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(settings().nodes(1))) {
      cluster.kill(1);
      Files.move(Path.of(cluster.nodes().getFirst().data()), folder.resolve("former"));
      cluster.restart(1);
      try (Founder founder = cluster.access().founder()) {
        // The first shards wait for two more nodes.
        founder.found(cluster.addresses().getFirst(), 1, 3, Instant.now().plusSeconds(60));
      }
      Run status = Run.on(cluster, "", "status");
      assertThat(status.exitCode()).as(status.out()).isOne();
      assertThat(status.out()).contains("have yet to form");
    }
  }

  @Test
  void theRolesRunApart() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(settings().nodes(2).dispatchNodes(1));
        Tidewater client = Tidewater.builder(cluster.addresses()).connect()) {
      Set<String> saved = enqueue(client, "a");
      assertThat(drain(client, JOBS)).isEqualTo(saved);
      assertThat(client.admin().topology().dispatchersOf("default", 0)).containsExactly(2);
    }
  }
}
