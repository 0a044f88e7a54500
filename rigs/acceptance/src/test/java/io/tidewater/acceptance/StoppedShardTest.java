package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;

/** Outcomes for a shard that has no majority hold up no HTTP worker's other outcomes. */
@ExtendWith(SharedCluster.class)
class StoppedShardTest {
  /** A gateway's own timeout, which is how long a reply would otherwise wait. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final String queue = UUID.randomUUID().toString();

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aClientGoesOnReportingWhileOutcomesAreUnanswered(Client client, LocalCluster cluster)
      throws Exception {
    Semaphore held = new Semaphore(0);
    CountDownLatch ended = new CountDownLatch(1);
    try (FaultyProxy proxy = new FaultyProxy(cluster.nodes().getFirst().http())) {
      proxy.always(post -> {
        if (post.body().contains("complete")) {
          held.release();
          ended.await();
        }
        return post.deliver();
      });
      try (Program worker = client.drive(cluster, proxy.address(), "work", queue, 8, 600_000, 0)) {
        for (int job = 0; job < 6; job++) {
          new Api(cluster).enqueue(queue, "t", 1);
          assertThat(held.tryAcquire(20, TimeUnit.SECONDS)).as(worker::text).isTrue();
        }
      } finally {
        ended.countDown();
      }
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aWorkerTriesItsNextNodeAfterAnEmptyReplyThatLacksAShard(Client client, LocalCluster cluster)
      throws Exception {
    try (FaultyProxy one = new FaultyProxy(cluster.nodes().getFirst().http());
        FaultyProxy other = new FaultyProxy(cluster.nodes().getFirst().http())) {
      var asked = Map.of(one, new CountDownLatch(1), other, new CountDownLatch(1));
      asked.forEach((proxy, latch) ->
          proxy.always(_ -> {
            latch.countDown();
            return new FaultyProxy.Reply(200, "{\"jobs\":[]}", Map.of("Tidewater-Partial", "true"));
          }));
      String servers = one.address() + "," + other.address();
      try (Program worker = client.drive(cluster, servers, "work", queue, 8, 600_000, 0)) {
        for (CountDownLatch latch : asked.values()) {
          assertThat(latch.await(20, TimeUnit.SECONDS)).as(worker::text).isTrue();
        }
      }
    }
  }

  @Test
  void anSqsRetryConfirmsNoSettingThatThatShardLacks(@TempDir Path directory) throws Exception {
    var settings =
        new LocalCluster.Settings(directory).nodes(4).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings);
        Tidewater client = Tidewater.connect(String.join(",", cluster.addresses()));
        HttpClient http = HttpClient.newHttpClient()) {
      var map = client.connected().join().map();
      // Two replicas of a shard, of which the first is not in the control group.
      List<Integer> victims =
          map.shards().stream()
              .filter(shard -> !map.controlNodes().containsAll(shard.replicas()))
              .findFirst()
              .orElseThrow()
              .replicas()
              .stream()
              .sorted(Comparator.comparing(map.controlNodes()::contains))
              .limit(2)
              .toList();
      var survivor =
          cluster.nodes().stream()
              .filter(node -> !victims.contains(node.id()))
              .findFirst()
              .orElseThrow();
      Function<Integer, Api.Reply> create =
          attempt ->
              new Api(
                      http,
                      List.of(survivor.http()),
                      List.of(
                          "x-amz-target",
                          "AmazonSQS.CreateQueue",
                          "amz-sdk-request",
                          "attempt=" + attempt))
                  .post("/", "{'QueueName':%s}", queue);
      for (int victim : victims) {
        cluster.kill(victim);
      }

      // It succeeds once an earlier one has stored the queue.
      Api.eventually(() -> create.apply(1).ok());
      assertThat(create.apply(2).status()).isEqualTo(503);
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void butNotANodeThatGivesNoAnswer(Client client, LocalCluster cluster) throws Exception {
    try (FaultyProxy good = new FaultyProxy(cluster.nodes().getFirst().http());
        ServerSocket mute = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      AtomicInteger lostPolls = new AtomicInteger();
      Thread.startVirtualThread(() -> countPosts(mute, lostPolls));
      CountDownLatch asked = new CountDownLatch(4);
      good.always(_ -> {
        asked.countDown();
        return new FaultyProxy.Reply(200, "{\"jobs\":[]}", Map.of("Tidewater-Partial", "true"));
      });
      String servers = good.address() + ",127.0.0.1:" + mute.getLocalPort();
      try (Program worker = client.drive(cluster, servers, "work", queue, 8, 600_000, 0)) {
        assertThat(asked.await(20, TimeUnit.SECONDS)).as(worker::text).isTrue();
        // It may have begun there.
        assertThat(lostPolls).hasValueLessThanOrEqualTo(1);
      }
    }
  }

  private static void countPosts(ServerSocket server, AtomicInteger posts) {
    while (!server.isClosed()) {
      try (Socket caller = server.accept()) {
        if (caller.getInputStream().read() == 'P') {
          posts.incrementAndGet();
        }
      } catch (IOException _) {
        // The caller has gone, or the test is over.
      }
    }
  }

  @Test
  void aGatewayConfirmsExtensionsWithoutWaitingForThatShard(@TempDir Path directory)
      throws Exception {
    var settings =
        new LocalCluster.Settings(directory).nodes(5).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings);
        Tidewater client = Tidewater.connect(String.join(",", cluster.addresses()))) {
      List<Integer> replicas = client.connected().join().map().shards().getFirst().replicas();
      String survivor =
          cluster.nodes().stream()
              .filter(node -> node.id() == replicas.getFirst())
              .findAny()
              .orElseThrow()
              .http();
      Api api = new Api(HttpClient.newHttpClient(), List.of(survivor), List.of());
      var jobs =
          IntStream.range(0, 100)
              .mapToObj(i -> Map.of("id", "job-" + i, "queue", queue, "type", "t"))
              .toList();
      api.post("/v1/jobs", "{'jobs':%s}", jobs).ok();
      var extensions =
          api.lease(queue, jobs.size()).stream()
              .map(
                  job -> Map.of("lease", job.get("lease"), "action", "extend", "lease_ms", 600_000))
              .toList();
      assertThat(api.post("/v1/outcomes", "{'outcomes':%s}", extensions).statuses())
          .containsOnly("ok");
      cluster.kill(replicas.get(1));
      cluster.kill(replicas.get(2));

      long startNanos = System.nanoTime();
      assertThat(api.post("/v1/outcomes", "{'outcomes':%s}", extensions).statuses())
          .contains("ok", "unknown");
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
    }
  }
}
