package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.Tidewater;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.script.Grammar;
import io.tidewater.model.script.Player;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Trial;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plays the reference model's scripts in real time through each interface, over a {@link
 * LossyLink}. What an interface lacks goes over HTTP. {@code -Dscripts} and {@code -Dseed} choose
 * others.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ScriptedInterfacesTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SCRIPTS = Long.getLong("scripts", 16);

  /** All scripts share a node, whose statistics are never at rest. */
  private static final Set<String> LEFT_OUT =
      Set.of("count-dead", "count-unfinished", "forward", "poll receive", "resize-limit");

  private record Run(LossyLink link, CompletableFuture<List<Trial>> trials) {}

  private final List<AutoCloseable> opened = new ArrayList<>();
  private final Map<String, Run> runs = new HashMap<>();

  /** The scripts mostly wait, so all of them run at once. */
  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    ClientPackages.install();
    URI node = URI.create(nodeWith(new LocalCluster.Settings(directory.resolve("one"))).http());
    HttpCalls direct = new HttpCalls(node.toString());

    // A Java client goes where a node says that it is, and so does that node's own gateway.
    int port = LocalCluster.findFreePorts(2);
    LossyLink java = linkTo(port);
    LocalCluster.Node behind =
        nodeWith(
            new LocalCluster.Settings(directory.resolve("two"))
                .firstPort(port)
                .serverFlags(List.of("--advertise", java.address())));
    Tidewater client = open(Tidewater.connect(java.address()));
    play(
        "Java",
        java,
        new JavaWorkers(client, java, new JavaCalls(client, new HttpCalls(behind.http()))));

    LossyLink http = linkTo(node.getPort());
    play("HTTP", http, new HttpCalls("http://" + http.address()));
    LossyLink sqs = linkTo(node.getPort());
    play("SQS", sqs, new SqsCalls(sqs, /* fifo= */ false, direct));
    LossyLink fifo = linkTo(node.getPort());
    play("FIFO", fifo, new SqsCalls(fifo, /* fifo= */ true, direct));
    for (Client each : List.of(Client.NODE, Client.PYTHON, Client.GO, Client.RUBY)) {
      LossyLink link = linkTo(node.getPort());
      play(each.name(), link, open(new DriverCalls(each, link, direct)));
    }
  }

  @AfterAll
  void stop() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP", "SQS", "FIFO", "Java", "NODE", "PYTHON", "GO", "RUBY"})
  void theModelAllowsEveryAnswer(String door) throws Exception {
    Run run = Objects.requireNonNull(runs.get(door));
    List<Trial> trials = run.trials.get();

    System.out.printf(
        "%s: %d calls, %d cuts, %d of %d scripts judged to the end%n",
        door,
        trials.stream().mapToInt(trial -> trial.history().size()).sum(),
        run.link.cuts(),
        trials.stream().filter(Trial::judgedToEnd).count(),
        SCRIPTS);
    assertThat(trials).filteredOn(trial -> trial.failure() != null).isEmpty();
    assertThat(trials).filteredOn(Trial::judgedToEnd).hasSizeGreaterThan(trials.size() / 2);
    assertThat(run.link.cuts()).isPositive();
  }

  private void play(String door, LossyLink link, RealDoor.Calls calls) {
    // Only those two send every call over the link.
    link.startLosing(calls instanceof HttpCalls || calls instanceof JavaWorkers ? 100 : 25);
    List<Player> players =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCRIPTS)
            .mapToObj(seed -> new Player(scriptOf(seed, calls), new RealDoor(calls), door + seed))
            .toList();
    // A native connection that breaks can take deliveries with it, as in a restart.
    Call upset =
        new Call.Disturb(calls instanceof JavaWorkers ? Call.Upset.RESTART : Call.Upset.BUSY);
    List<Exchange> always = List.of(new Exchange(-2, 0, Long.MAX_VALUE, upset, new Answer.Ok()));
    runs.put(
        door,
        new Run(
            link,
            CompletableFuture.allOf(
                    players.stream().map(Player::play).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> players.stream().map(player -> player.judge(always)).toList())));
  }

  private static Script scriptOf(long seed, RealDoor.Calls calls) {
    return Script.parse(
        switch (calls) {
          case HttpCalls _ -> drawWithout("work.*", seed);
          // All messages of a FIFO queue have one type, and an order key.
          case SqsCalls sqs when sqs.isFifo() ->
              sqsScriptWithout(".* (queue|type|run-again)", seed)
                  .replaceAll("(?m)^enqueue", "$0 type=default")
                  .replaceAll("(?m)^(enqueue|look|cancel)(?!.* order=)", "$0 order=k")
                  .replaceFirst("\n", "\nset-remember to=" + SqsCalls.FIFO_REMEMBERS_MILLIS + "\n");
          // A standard queue shows no order keys.
          case SqsCalls _ -> sqsScriptWithout(".* order", seed);
          // A handler is not told the length of its lease.
          default -> drawWithout("work lease", seed).replaceAll("(?m)^work", "$0 lease=2000");
        });
  }

  /** A purge through SQS has no bound in time, so nothing may run beside it. */
  private static String sqsScriptWithout(String pattern, long seed) {
    return drawWithout("work.*|.* &|purge older|" + pattern, seed)
        .replaceAll("(?m)^poll( max=\\d)?$", "$0 receive lease=2000")
        .replaceAll("(?m)^(seed|look|purge).*", "$0\n" + Grammar.FIND_QUEUE);
  }

  private static String drawWithout(String pattern, long seed) {
    return Grammar.draw(
            seed,
            name ->
                !LEFT_OUT.contains(name)
                    && !Grammar.UPSETS.contains(name)
                    && !name.matches(pattern))
        .toString();
  }

  private LocalCluster.Node nodeWith(LocalCluster.Settings settings)
      throws IOException, InterruptedException {
    return open(LocalCluster.start(settings.nodes(1).memoryBytes(512 << 20).quotaBytes(1 << 30)))
        .nodes()
        .getFirst();
  }

  private LossyLink linkTo(int port) throws IOException {
    return open(new LossyLink(port, FIRST_SEED));
  }

  private <T extends AutoCloseable> T open(T resource) {
    opened.add(resource);
    return resource;
  }
}
