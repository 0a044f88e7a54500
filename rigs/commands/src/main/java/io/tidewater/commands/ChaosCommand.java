package io.tidewater.commands;

import io.tidewater.chaos.Chaos;
import io.tidewater.chaos.check.Verdict;
import io.tidewater.chaos.fault.FaultKind;
import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.load.Load;
import io.tidewater.cli.Main;
import io.tidewater.cli.Units;
import io.tidewater.cli.UserError;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "chaos",
    subcommands = WorkflowsCommand.class,
    sortOptions = false,
    header = "Inject faults under load, and check every promise.",
    description =
        "Records all that clients send and get back. Exits 0 only if that history keeps every promise. See docs/internals/chaos.md.")
final class ChaosCommand implements Callable<Integer> {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the faults and the sends (default: random).")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description =
          "Begin rounds of faults for this long (default: 1m). A round of all takes about 6m.")
  Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      description = "The faults of a round (default: all).")
  List<String> faults = FaultKind.labels();

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes, each with a copy of every job: 3 (the default) or 5.")
  int nodes = 3;

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The nodes take free ports from this one up (default: random, below 16000).")
  int port = ThreadLocalRandom.current().nextInt(10_000, 16_000);

  @Option(names = "--rate", paramLabel = "N", description = "Sends a second (default: 1000).")
  int rate = 1_000;

  @Option(
      names = "--payload",
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "The mean payload (default: 2KB).")
  long payloadBytes = 2_048;

  @Option(
      names = "--hold",
      paramLabel = "DURATION",
      description = "The longest delay, pause of a type or handler (default: 10s).")
  Duration hold = Duration.ofSeconds(10);

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "An empty place for the history, logs and data (default: a temporary one).")
  @Nullable Path directory;

  @Option(
      names = "--servers",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Load this cluster for --duration, and inject nothing.")
  List<String> servers = List.of();

  @Option(
      names = "--http",
      split = ",",
      paramLabel = "URL",
      description = "Its HTTP ports (default: the next after each native one).")
  List<String> urls = List.of();

  @Option(
      names = "--clock-skew",
      paramLabel = "DURATION",
      scope = picocli.CommandLine.ScopeType.INHERIT,
      description = "How far the nodes' clocks may be from one another (default: 5ms).")
  Duration skew = Duration.ofMillis(5);

  @Option(
      names = "--waive",
      split = ",",
      paramLabel = "CHECK",
      scope = picocli.CommandLine.ScopeType.INHERIT,
      description = "Checks that may go without a case. Any other that has none fails the run.")
  List<String> waivedLabels = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(nodes == 3 || nodes == 5, "--nodes must be 3 or 5");
    require(port >= 1 && port <= 65_000, "--port must be from 1 to 65000");
    require(rate >= 1 && rate <= 100_000, "--rate must be from 1 to 100000");
    require(
        payloadBytes >= 1 && payloadBytes <= 256 << 10, "--payload must be from 1 byte to 256KB");
    require(hold.toSeconds() >= 1 && hold.toSeconds() <= 30, "--hold must be from 1s to 30s");
    List<FaultKind> kinds = faults.stream().map(FaultKind::parse).toList();
    Path place =
        directory == null
            ? Files.createTempDirectory("tidewater-chaos")
            : Files.createDirectories(directory);
    try (Stream<Path> files = Files.list(place)) {
      require(files.findAny().isEmpty(), place + " is not empty");
    }
    System.err.println("seed " + seed + "; the history and logs go to " + place);
    Chaos chaos =
        new Chaos(
            new Load.Settings(seed, rate, (int) payloadBytes, (int) hold.toSeconds()),
            duration,
            skew,
            waived(),
            place.toAbsolutePath(),
            System.err::println);
    return show(
        servers.isEmpty()
            ? chaos.withFaults(Main.program(), nodes, port, kinds)
            : chaos.against(
                servers,
                urls.isEmpty() ? servers.stream().map(ChaosCommand::urlBeside).toList() : urls));
  }

  @Command(name = "check", header = "Check a recorded history again.")
  int check(
      @Parameters(
              arity = "1..*",
              paramLabel = "FILE",
              description = "A history, and any files of faults that came from outside.")
          List<Path> files)
      throws IOException {
    return show(Verdict.of(Recorder.read(files), skew, waived()));
  }

  private Set<Promise> waived() {
    return waivedLabels.stream().map(Promise::parse).collect(Collectors.toSet());
  }

  private static int show(Verdict verdict) {
    System.out.print(verdict.report());
    return verdict.passed() ? 0 : 1;
  }

  private static String urlBeside(String server) {
    URI address = URI.create("http://" + server);
    return "http://" + address.getHost() + ":" + (address.getPort() + 1);
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new UserError(problem);
    }
  }
}
