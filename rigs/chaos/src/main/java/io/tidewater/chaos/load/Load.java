package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Drained;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.Refusing;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Usage;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** All the clients of a run. */
public final class Load implements AutoCloseable {
  private static final long STALL_MICROS = 200_000;
  private static final long DRAIN_PATIENCE_MICROS = 60_000_000;
  private static final int FLOOD_JOBS_AT_ONCE = 8;
  private static final int FLOOD_JOB_BYTES = 100_000;
  private static final List<Kind> PAUSED_IN_TURN =
      List.of(Kind.HELD, Kind.EXPIRING, Kind.PERISHABLE);

  /**
   * What to send.
   *
   * @param rate sends a second
   * @param payloadBytes the mean
   * @param holdSeconds the longest delay, pause of a type or run of a handler
   */
  public record Settings(long seed, int rate, int payloadBytes, int holdSeconds) {}

  private final Settings settings;
  private final Recorder history;
  private final Web web;
  private final Ports ports;
  private final Queues queues;
  private final Operator operator;
  private final Producers producers;
  private final Consumers consumers;
  private final Ticks ticks;
  private final Redrives redrives;
  private final OrderedJobs ordered;
  private final Tasks chores;
  private final Tasks watchers;

  public Load(
      Settings settings,
      String queuePrefix,
      List<String> servers,
      Supplier<Map<Integer, String>> urls,
      Recorder history) {
    this.settings = settings;
    this.history = history;
    web = new Web(urls);
    ports =
        new Ports(
            Stream.generate(() -> new JavaPort(Tidewater.builder(servers).connect()))
                .limit(2)
                .toList(),
            new JavaPort(Tidewater.builder(servers).connectionsMax(16).connect()),
            new HttpPort(web),
            new SqsPort(web));
    queues = Queues.named(queuePrefix);
    operator = new Operator(ports.java(0).client().admin(), queues, history);
    producers = new Producers(settings, ports, queues, history);
    consumers = new Consumers(history, ports, operator::isRedriven, settings.holdSeconds());
    ticks = new Ticks(ports.java(1).client(), queues.ticks(), history);
    redrives = new Redrives(ports.sqs(), queuePrefix, history);
    ordered = new OrderedJobs(settings.seed(), ports, queuePrefix, history);
    chores = new Tasks(history);
    watchers = new Tasks(history);
  }

  public void start() throws IOException, InterruptedException {
    operator.setPolicies(settings.rate());
    operator.pause(Kind.PARKED);
    redrives.setPolicy();
    ordered.setPolicies();
    consumers.start(queues);
    ticks.start();
    Thread.sleep(1_000); // A policy applies within a second.
    watchers.repeat(0, this::watchForStall);
    watchers.repeat(200, history::flush);
    watchers.repeat(200, this::sampleUsage);
    watchers.repeat(1_000, operator::endBackoffs);
    chores.repeat(500, () -> operator.redriveSome(chores));
    chores.repeat(
        2_000,
        () -> {
          for (Kind kind : PAUSED_IN_TURN) {
            operator.pause(kind);
          }
          Thread.sleep(1_000L * settings.holdSeconds());
          for (Kind kind : PAUSED_IN_TURN) {
            operator.resume(kind);
          }
        });
    chores.repeat(5_000, ticks::put);
    chores.repeat(3_000, producers::sendFatal);
    for (String queue : queues.mixed()) {
      chores.repeat(5_000, () -> operator.listParked(queue));
    }
    redrives.start();
    ordered.start();
    producers.start();
  }

  /** Sends jobs of a paused type until one is refused, which must be before so many bytes. */
  public void flood(long bytesMax) throws IOException, InterruptedException {
    operator.pause(Kind.FLOOD);
    Thread.sleep(1_000);
    try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long bytes = 0; bytes < bytesMax; bytes += (long) FLOOD_JOBS_AT_ONCE * FLOOD_JOB_BYTES) {
        Callable<Send> send = () -> producers.flood(FLOOD_JOB_BYTES);
        if (senders.invokeAll(Collections.nCopies(FLOOD_JOBS_AT_ONCE, send)).stream()
            .anyMatch(sent -> !sent.resultNow().answer().isAccepted())) {
          return;
        }
      }
    }
    history.breach(Promise.REFUSAL, "a whole quota of payloads was saved, and nothing was refused");
  }

  public Sleeper sleeper(List<String> servers) {
    return new Sleeper(
        new JavaPort(Tidewater.builder(servers).connect()),
        ports.java(0),
        producers,
        history,
        queues.mixed(0));
  }

  public Backup backUp(Path file) throws IOException {
    long start = history.now();
    ports.java(1).client().admin().backups().write(file, count -> {});
    List<String> withSends =
        queues.all().stream().filter(queue -> !queue.equals(queues.ticks())).toList();
    return new Backup(file, withSends, start, history.now());
  }

  public void drainFlood() throws IOException {
    operator.resume(Kind.FLOOD);
  }

  /** Stops sending, and lets the workers go on until the queues are empty or stop shrinking. */
  public void drain() throws InterruptedException {
    producers.stop();
    chores.stop();
    redrives.stop();
    ordered.stop();
    long unfinished = -1;
    try {
      for (Kind kind :
          List.of(Kind.HELD, Kind.EXPIRING, Kind.PERISHABLE, Kind.PARKED, Kind.FLOOD)) {
        operator.resume(kind);
      }
      ticks.stop();
      long least = Long.MAX_VALUE;
      long progressAt = history.now();
      while ((unfinished = operator.unfinished()) > 0
          && history.now() - progressAt < DRAIN_PATIENCE_MICROS) {
        if (unfinished < least) {
          least = unfinished;
          progressAt = history.now();
        }
        Thread.sleep(500);
      }
      long dead = operator.recordDeadLetters();
      if (unfinished == 0) {
        checkStatsAtRest(dead);
      }
    } catch (IOException e) {
      history.breach(
          Promise.AVAILABLE, "the cluster did not answer after the faults: " + e.getMessage());
    }
    consumers.stop();
    watchers.stop();
    history.add(new Drained(unfinished, history.now()));
  }

  @Override
  public void close() {
    ports.javas().forEach(port -> port.client().abort());
    ports.narrow().client().abort();
  }

  private void checkStatsAtRest(long dead) throws IOException, InterruptedException {
    Thread.sleep(3_000); // They may lag by a second, and counts by type follow checkpoints.
    List<JsonNode> types =
        web.fromAnyNode("/v1/stats?types=true")
            .path("types")
            .valueStream()
            .filter(type -> queues.all().contains(type.path("queue").asString()))
            .toList();
    long saidDead = types.stream().mapToLong(type -> type.path("dead").asLong()).sum();
    long saidLeft = types.stream().mapToLong(type -> type.path("unfinished").asLong()).sum();
    if (saidDead != dead || saidLeft != 0) {
      history.breach(
          Promise.TRUE_ANSWERS,
          "statistics at rest said %d unfinished and %d dead, not 0 and %d"
              .formatted(saidLeft, saidDead, dead));
    }
  }

  private void watchForStall() throws InterruptedException {
    long start = history.now();
    Thread.sleep(20);
    if (history.now() - start > STALL_MICROS) {
      history.add(new Fault(Fault.STALL, List.of(), start, history.now()));
    }
  }

  private void sampleUsage() throws IOException {
    long start = history.now();
    JsonNode stats = web.call("GET", "/v1/stats?partial=true", null).body();
    if (stats.has("refusing") && stats.path("missing_shards").isEmpty()) {
      history.add(new Refusing(stats.path("refusing").asBoolean(), start, history.now()));
    }
    for (JsonNode node : stats.path("nodes")) {
      history.add(
          new Usage(
              node.path("id").asInt(),
              node.path("dispatch_bytes").asLong(),
              node.path("dispatch_limit_bytes").asLong(),
              node.path("disk_bytes").asLong(),
              node.path("disk_quota_bytes").asLong(),
              history.now()));
    }
  }
}
