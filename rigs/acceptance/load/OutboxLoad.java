import io.tidewater.client.Tidewater;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Times a running {@code tidewater outbox}: {@code java @build/java.args OutboxLoad.java JDBC_URL SERVERS}.
 *
 * <p>It commits backlogs at once, and times their relay. Then it commits at steady rates, and times one job of each
 * transaction from just before its commit to its handler's start, which is later than its save.
 */
public final class OutboxLoad {
  private static final int WRITERS = 4;
  private static final int SECONDS = 10;
  private static final String ROWS =
      "SELECT count(tidewater_enqueue(jsonb_build_object('queue', 'bulk', 'type', 't',"
          + " 'payload', md5(i::text) || md5((-i)::text), 'order_key', %s))) FROM generate_series(1, %d) i";

  private OutboxLoad() {}

  public static void main(String[] args) throws Exception {
    try (Connection db = DriverManager.getConnection(args[0]);
        Tidewater client = Tidewater.connect(args[1])) {
      backlog(db, "warm-up", 200_000, "NULL");
      backlog(db, "backlog", 300_000, "NULL");
      backlog(db, "backlog of one order key", 2_000, "'k'");
      steady(args[0], client, 200, 1);
      steady(args[0], client, 200, 1);
      steady(args[0], client, 200, 100);
    }
  }

  private static void backlog(Connection db, String name, int rows, String orderKey) throws Exception {
    db.createStatement().execute(ROWS.formatted(orderKey, rows));
    long began = System.nanoTime();
    awaitEmpty(db);
    System.out.printf("%s: %.0f rows/s%n", name, rows * 1e9 / (System.nanoTime() - began));
  }

  private static void awaitEmpty(Connection db) throws SQLException, InterruptedException {
    while (true) {
      try (ResultSet last = db.createStatement().executeQuery("SELECT max(place) FROM tidewater_outbox")) {
        if (last.next() && last.getObject(1) == null) {
          return;
        }
      }
      Thread.sleep(100);
    }
  }

  private static void steady(String url, Tidewater client, int commitsPerSecond, int rowsEach) throws Exception {
    String queue = UUID.randomUUID().toString();
    var committedAt = new ConcurrentHashMap<String, Long>();
    Queue<Long> delays = new ConcurrentLinkedQueue<>();
    int commits = commitsPerSecond * SECONDS;
    var next = new AtomicLong();
    try (var worker =
            client
                .worker(queue)
                .slots(256)
                .onAsync("t", job -> CompletableFuture.completedFuture(delays.add(System.nanoTime() - committedAt.get(job.text()))))
                .start();
        var writers = Executors.newFixedThreadPool(WRITERS)) {
      worker.ready().join();
      long began = System.nanoTime();
      List<Future<?>> writing = new ArrayList<>();
      for (int i = 0; i < WRITERS; i++) {
        writing.add(writers.submit(() -> {
          try (Connection db = DriverManager.getConnection(url)) {
            db.setAutoCommit(false);
            for (long n; (n = next.getAndIncrement()) < commits; ) {
              LockSupport.parkNanos(began + n * 1_000_000_000 / commitsPerSecond - System.nanoTime());
              String timed = "SELECT tidewater_enqueue('{\"queue\": \"%s\", \"type\": \"t\", \"payload\": \"%d\"}');";
              db.createStatement().execute(timed.formatted(queue, n) + ROWS.formatted("NULL", rowsEach - 1));
              committedAt.put(Long.toString(n), System.nanoTime());
              db.commit();
            }
          }
          return true;
        }));
      }
      for (Future<?> each : writing) {
        each.get();
      }
      double rate = 1e9 * commits * rowsEach / (System.nanoTime() - began);
      while (delays.size() < commits) {
        Thread.sleep(10);
      }
      long[] sorted = delays.stream().mapToLong(Long::longValue).sorted().toArray();
      System.out.printf(
          "%.0f rows/s, %d a commit: median %.1f ms, p99 %.1f ms%n",
          rate, rowsEach, sorted[commits / 2] / 1e6, sorted[commits * 99 / 100] / 1e6);
    }
  }
}
