package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Scheduled;
import io.tidewater.chaos.history.Event.Tick;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Schedules;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A schedule, and the worker of its jobs. Both are named after their queue. */
final class Ticks {
  private static final long EVERY_MILLIS = 100;
  private static final long PATIENCE_MICROS = 60_000_000;

  private final Tidewater client;
  private final String queue;
  private final Recorder history;
  private final Set<Long> seen = ConcurrentHashMap.newKeySet();
  private long start;

  Ticks(Tidewater client, String queue, Recorder history) {
    this.client = client;
    this.queue = queue;
    this.history = history;
  }

  void start() throws IOException {
    client.worker(queue).onAny(this::handle).start();
    put();
    start = history.now() + 1_000_000; // Later than any node's idea of when it was put.
  }

  /** Sending it again must lose no tick. */
  void put() throws IOException {
    JobRequest job = JobRequest.of("tick", "").queue(queue);
    JavaPort.call(() ->
        client.admin().putSchedule(queue, Schedules.every(Duration.ofMillis(EVERY_MILLIS), job)));
  }

  /** Deleting a schedule drops the ticks that are behind, so this waits for them first. */
  void stop() throws IOException, InterruptedException {
    Scheduled span = new Scheduled(EVERY_MILLIS, start, history.now());
    history.add(span);
    while (!span.ticks().allMatch(seen::contains) && history.now() - span.end() < PATIENCE_MICROS) {
      Thread.sleep(200);
    }
    JavaPort.call(() -> {
      client.admin().deleteSchedule(queue);
      return true;
    });
  }

  private void handle(LeasedJob job) {
    long due = 1_000 * Instant.parse(job.id().substring(queue.length() + 1)).toEpochMilli();
    history.add(new Tick(due, job.key().toString(), history.now()));
    seen.add(due);
  }
}
