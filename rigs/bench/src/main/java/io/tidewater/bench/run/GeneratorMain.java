package io.tidewater.bench.run;

import io.tidewater.bench.load.Broker;
import io.tidewater.bench.load.Downstreams;
import io.tidewater.bench.load.Generator;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.load.Progress;
import io.tidewater.bench.load.RunClock;
import io.tidewater.bench.web.Door;
import io.tidewater.bench.web.WebTier;
import io.tidewater.bench.workload.Distribution;
import io.tidewater.bench.workload.Distribution.Constant;
import io.tidewater.bench.workload.Schedule;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Pool;
import io.tidewater.client.Tidewater;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.json.JsonMapper;

/**
 * A generator process. It reads its assignment and then one order a line from standard input,
 * answers each with a line, and ends at once if its parent goes away.
 */
public final class GeneratorMain {
  static final String READY = "ready";
  static final String PROGRESS = "progress";
  static final String STOP = "stop";
  private static final double WARM_UP_SECONDS = 3;
  private static final double WARM_UP_RATE_MAX = 8_000;

  record Assignment(
      Trial trial,
      Endpoint endpoint,
      Part part,
      int threads,
      String linesFile,
      String recordsFile) {}

  private GeneratorMain() {}

  public static void main(String[] args) {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> die(failure));
    try {
      run(new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)));
    } catch (IOException | InterruptedException e) {
      die(e);
    }
    System.exit(0);
  }

  private static void die(Throwable failure) {
    failure.printStackTrace(System.err);
    Runtime.getRuntime().halt(1);
  }

  private static void run(BufferedReader orders) throws IOException, InterruptedException {
    Assignment assignment = JsonMapper.shared().readValue(orders.readLine(), Assignment.class);
    // Opened first, since an overloaded run's connections can use up the limit on open files.
    var out = new DataOutputStream(Files.newOutputStream(Path.of(assignment.recordsFile())));
    Workload workload = assignment.trial().workload();
    Part part = assignment.part();
    Broker broker = brokerOf(assignment);
    warmUp(workload, part.machines() * part.processes(), broker);
    Downstreams lines = Downstreams.sharedThrough(Path.of(assignment.linesFile()), workload, part);
    Generator generator = new Generator(workload, assignment.trial().run(), part, broker, lines);
    System.gc();
    System.out.println(READY);
    for (String order; (order = orders.readLine()) != null; ) {
      switch (order) {
        case PROGRESS ->
            System.out.println(JsonMapper.shared().writeValueAsString(generator.progress()));
        case STOP -> {
          try (out) {
            generator.stop().writeTo(out);
          }
          System.out.println(READY);
          return;
        }
        default -> generator.start(new RunClock(Long.parseLong(order)));
      }
    }
  }

  private static Broker brokerOf(Assignment assignment) throws IOException {
    Endpoint endpoint = assignment.endpoint();
    Door door = assignment.trial().door();
    Broker java =
        TidewaterBroker.of(
            endpoint, assignment.threads(), assignment.trial().workload().resultBytes());
    if (!door.overHttp()) {
      return java;
    }
    try (Tidewater client = endpoint.client().connect()) {
      List<URI> nodes =
          client.admin().topology().map().members().stream()
              .map(member -> URI.create(member.http()))
              .toList();
      int threads = assignment.threads() * door.costOfSend(!endpoint.authorityFile().isEmpty());
      return new WebTier(door, nodes, endpoint.token(), endpoint.authorityFile(), threads, java);
    }
  }

  /** Gets the generator compiled, on a queue of its own, so that it does not lag at time zero. */
  private static void warmUp(Workload real, int parts, Broker broker)
      throws IOException, InterruptedException {
    double rate = Math.min(WARM_UP_RATE_MAX, real.peakSendsPerSecond() / parts);
    Group group =
        new Group(
            "warm",
            0,
            50,
            1,
            Schedule.of(1),
            new Distribution.Uniform(64, 2_000),
            0.5,
            new Constant(1),
            new int[] {0},
            Schedule.ZERO,
            Schedule.ZERO,
            Workload.Delay.NONE,
            Workload.Repeat.NONE,
            new double[0],
            Schedule.of(1),
            0,
            Workload.Order.NONE,
            null,
            null);
    Workload light =
        new Workload(
            "",
            real.seed(),
            1,
            WARM_UP_SECONDS,
            0,
            8 * broker.clusters(),
            Schedule.of(rate),
            0,
            List.of(),
            0,
            0,
            List.of(new Workload.Downstream("warm", Schedule.of(10 * WARM_UP_RATE_MAX), null)),
            List.of(group),
            List.of(
                new Pool(
                    "warm",
                    16 * broker.clusters(),
                    16,
                    new int[] {0},
                    List.of(),
                    Schedule.ZERO,
                    Schedule.of(1))),
            List.of(),
            null);
    Generator generator =
        new Generator(
            light,
            ThreadLocalRandom.current().nextLong(),
            Part.WHOLE,
            broker,
            Downstreams.unshared(light));
    RunClock clock = new RunClock(System.currentTimeMillis());
    generator.start(clock);
    clock.sleepUntil(WARM_UP_SECONDS);
    Progress progress;
    do {
      Thread.sleep(50);
      progress = generator.progress();
    } while ((progress.open() > 0 || progress.finished() < progress.saved())
        && clock.seconds() < 5 * WARM_UP_SECONDS);
    generator.stop();
  }
}
