package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every client keeps its promises while nodes hang and die. */
class ConformanceFaultsTest extends Conformance {
  private static final int JOBS = 6_000;

  private static LocalCluster ownCluster;

  ConformanceFaultsTest() {
    super(ownCluster);
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    ownCluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory).memoryBytes(512 << 20).quotaBytes(1 << 30));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    ownCluster.close();
  }

  /** An HTTP client picks its own node, so each node fails in turn, under all the clients. */
  @Test
  void nodesThatHangOrDieLoseAndDoubleNoJob() throws Exception {
    String queue = UUID.randomUUID().toString();
    Map<Client, Program> producers = new EnumMap<>(Client.class);
    Map<Client, Program> workers = new EnumMap<>(Client.class);
    try {
      for (Client client : Client.values()) {
        producers.put(client, start(client, "produce", queue + client, JOBS, 80));
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        awaitMore(producers.values(), "saved");
        signal(node, "STOP");
        try {
          awaitMore(producers.values(), "saved");
        } finally {
          signal(node, "CONT");
        }
        cluster.awaitReady(node.id());
      }
      for (Client client : Client.values()) {
        Program producer = producers.get(client);
        assertThat(producer.awaitExit()).as(producer::text).isZero();
        assertThat(producer.said("saved")).hasSize(JOBS - 1);
        assertThat(producer.said("NotDone")).containsExactly("invalid 1");
        assertThat(unfinishedIn(queue + client)).isEqualTo(JOBS - 1);
        limitRate(queue + client);
      }

      for (Client client : Client.values()) {
        Client working = Client.with(WORKER).contains(client) ? client : Client.NODE;
        workers.put(client, start(working, "work", queue + client, 16, 5_000, 0));
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        awaitMore(workers.values(), "bytes");
        cluster.kill(node.id());
        awaitMore(workers.values(), "bytes");
        cluster.restart(node.id());
        cluster.awaitReady(node.id());
      }
      for (Client client : Client.values()) {
        api.call("DELETE", "/v1/policies/" + queue + client + "/t", "").ok();
      }
      for (Client client : Client.values()) {
        Api.eventually(() -> assertThat(unfinishedIn(queue + client)).isZero());
        assertThat(workers.get(client).said("bytes").stream().collect(Collectors.toSet()))
            .isEqualTo(
                producers.get(client).said("saved").stream()
                    .map(line -> line.split(" ", -1))
                    .map(saved -> "%s ff%02x".formatted(saved[0], Integer.parseInt(saved[1]) % 256))
                    .collect(Collectors.toSet()));
      }
    } finally {
      Stream.concat(producers.values().stream(), workers.values().stream()).forEach(Program::close);
    }
  }

  @Test
  void aHandlerIsToldThatItsLeaseHasRunOutThoughNoNodeAnswers() throws Exception {
    List<Program> workers = new ArrayList<>();
    try {
      for (Client client : Client.with(WORKER)) {
        workers.add(start(client, "work", queueOf(Map.of("j", "watch")), 1, 2_000, 0));
      }
      for (Program worker : workers) {
        Api.eventually(() -> assertThat(worker.said("start")).isNotEmpty());
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        signal(node, "STOP");
      }
      for (Program worker : workers) {
        Api.eventually(() -> assertThat(worker.said("gave-up")).isNotEmpty());
      }
    } finally {
      workers.forEach(Program::close);
      for (LocalCluster.Node node : cluster.nodes()) {
        signal(node, "CONT");
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        cluster.awaitReady(node.id());
      }
    }
  }

  /** For a second, a node that was paused refuses a change of policy, and asks for it again. */
  private void limitRate(String queue) throws InterruptedException {
    Api.eventually(() -> {
      Api.Reply reply = api.call("PUT", "/v1/policies/" + queue + "/t", "{'rate_per_s':100}");
      assertThat(reply.text()).doesNotContain("this node has stood still");
      if (reply.status() != 200) {
        throw new IllegalStateException("the policy was refused: " + reply);
      }
    });
  }

  /** Waits until each program has got on, or has nothing left to do. */
  private static void awaitMore(Collection<Program> programs, String word)
      throws InterruptedException {
    for (Program program : programs) {
      int wanted = Math.min(JOBS - 1, program.said(word).size() + 100);
      Api.eventually(() ->
          assertThat(program.said(word).size())
              .as(program.output().toString())
              .isGreaterThanOrEqualTo(wanted));
    }
  }

  private void signal(LocalCluster.Node node, String name) throws Exception {
    signal(cluster.processOf(node.id()).pid(), name);
  }
}
