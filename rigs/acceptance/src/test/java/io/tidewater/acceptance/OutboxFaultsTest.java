package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.Tidewater;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two relays under load, while they, the nodes and PostgreSQL fail. Each transaction also writes
 * its jobs' names to a table, which so tells what was committed. A worker finishes jobs at once, so
 * that their IDs hide no second job, and tells jobs apart by their keys.
 */
class OutboxFaultsTest {
  private static final int WRITERS = 4;

  private final Map<Object, String> namesByKey = new ConcurrentHashMap<>();
  private final Map<String, List<Integer>> startsByOrderKey = new ConcurrentHashMap<>();
  private final AtomicBoolean isWriting = new AtomicBoolean(true);
  private final AtomicInteger rollbacks = new AtomicInteger();

  @Test
  void eachCommittedRowMakesOneJobAndAKeysRowsKeepTheirOrder(@TempDir Path directory)
      throws Exception {
    var settings = new LocalCluster.Settings(directory).memoryBytes(512 << 20).quotaBytes(1 << 30);
    try (LocalCluster cluster = LocalCluster.start(settings);
        var outbox = new Outbox();
        Tidewater client = Tidewater.builder(cluster.addresses()).connect();
        var writers = Executors.newFixedThreadPool(WRITERS)) {
      try (Connection connection = outbox.postgres.connect()) {
        connection.createStatement().execute("CREATE TABLE truth (name text PRIMARY KEY)");
      }
      startWorker(client);
      List<Future<?>> writing = new ArrayList<>();
      for (int i = 0; i < WRITERS; i++) {
        int writer = i;
        writing.add(writers.submit(() -> write(outbox.postgres, writer)));
      }
      try {
        failInTurn(cluster, outbox);
      } finally {
        isWriting.set(false);
      }
      for (Future<?> each : writing) {
        each.get();
      }
      outbox.awaitRows(0);
      Api api = new Api(cluster);
      Api.eventually(() ->
          assertThat(
                  api.post("/v1/purge", "{'queue':'default','dry_run':true}")
                      .ok()
                      .get("purged")
                      .asLong())
              .isZero());

      assertThat(namesByKey.values().stream().sorted().toList())
          .isEqualTo(outbox.postgres.query("SELECT name FROM truth").stream().sorted().toList());
      assertThat(startsByOrderKey)
          .hasSize(WRITERS)
          .allSatisfy((_, starts) -> assertThat(starts).isSorted());
      assertThat(outbox.postgres.query("SELECT reason FROM tidewater_outbox_invalid")).isEmpty();
      assertThat(rollbacks).hasPositiveValue();
      System.out.println(namesByKey.size() + " jobs, and " + rollbacks + " rollbacks");
    }
  }

  private void failInTurn(LocalCluster cluster, Outbox outbox) throws Exception {
    Program active = outbox.startRelay(cluster);
    awaitProgress();
    for (LocalCluster.Node node : cluster.nodes()) {
      Program standby = startStandby(cluster, outbox);
      cluster.kill(node.id());
      // The relay now waits for an election, amid a claim of which some jobs are saved.
      Thread.sleep(200);
      active.process().destroyForcibly().waitFor();
      active = standby;
      awaitProgress();
      cluster.restart(node.id());
      outbox.postgres.crash();
      outbox.postgres.start();
      awaitProgress();
      cluster.awaitReady(node.id());
    }
    Program standby = startStandby(cluster, outbox);
    Conformance.signal(active.process().pid(), "STOP");
    Api.eventually(() -> assertThat(standby.text()).contains("Relaying"));
    awaitProgress();
    Conformance.signal(active.process().pid(), "CONT");
    awaitProgress();
  }

  private static Program startStandby(LocalCluster cluster, Outbox outbox) throws Exception {
    Program standby = outbox.startRelay(cluster);
    Api.eventually(() -> assertThat(standby.text()).contains("stands by"));
    return standby;
  }

  private void awaitProgress() throws InterruptedException {
    int wanted = namesByKey.size() + 2_000;
    Api.eventually(() -> assertThat(namesByKey.size()).isGreaterThan(wanted));
  }

  private void startWorker(Tidewater client) {
    client
        .worker()
        .slots(64)
        .lease(Duration.ofSeconds(5))
        .on(
            "t",
            job -> {
              if (namesByKey.put(job.key(), job.text()) == null && job.orderKey().isPresent()) {
                startsByOrderKey
                    .computeIfAbsent(job.orderKey().get(), _ -> new CopyOnWriteArrayList<>())
                    .add(Integer.parseInt(job.text().split(" ", -1)[1]));
              }
            })
        .start();
  }

  /** Of a transaction's twenty jobs, two share its writer's order key. */
  private static String writeOf(int writer, int transaction) {
    return """
    WITH named AS (INSERT INTO truth SELECT '%d ' || (%d * 20 + i) FROM generate_series(0, 19) i RETURNING name)
    SELECT tidewater_enqueue(jsonb_build_object('type', 't', 'payload', name,
      'order_key', CASE WHEN name LIKE '%%0' THEN split_part(name, ' ', 1) END)) FROM named
    """
        .formatted(writer, transaction);
  }

  /** Some transactions commit long after later ones of other writers. */
  private boolean write(Postgres postgres, int writer) throws InterruptedException {
    Random random = new Random(writer);
    int transactions = 0;
    while (isWriting.get()) {
      try (Connection connection = postgres.connect()) {
        connection.setAutoCommit(false);
        while (isWriting.get()) {
          connection.createStatement().execute(writeOf(writer, transactions++));
          Thread.sleep(random.nextInt(20) == 0 ? 300 : 20);
          if (random.nextInt(10) == 0) {
            connection.rollback();
            rollbacks.incrementAndGet();
          } else {
            connection.commit();
          }
        }
      } catch (SQLException whileDown) {
        Thread.sleep(100);
      }
    }
    return true;
  }
}
