package io.tidewater.simulator.scripts;

import io.tidewater.model.script.Grammar;
import io.tidewater.model.script.Pairs;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Shrinker;
import io.tidewater.model.script.Trial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Draws and plays scripts on every core, or replays one. */
@Command(
    name = "model",
    mixinStandardHelpOptions = true,
    description =
        "Plays scripts on real nodes. Exit 0 if the model allows every answer, and every pair of features met.")
public final class ScriptsMain implements Callable<Integer> {
  /** After so many, a quick run passes over the scripts in which no new pair can meet. */
  private static final int QUICK_SCRIPTS_MIN = 500;

  @Option(names = "--seed", description = "That of the first script. Default: a fresh one.")
  private long first = ThreadLocalRandom.current().nextLong(1L << 40);

  @Option(names = "--count", description = "How many scripts to draw. Default: ${DEFAULT-VALUE}.")
  private long count = 5_000;

  @Option(names = "--failures", description = "Stop after this many. Default: ${DEFAULT-VALUE}.")
  private int failuresMax = 3;

  @Option(names = "--quick", description = "Stop as soon as every pair of features has met.")
  private boolean quick;

  @Option(
      names = "--any-pairs",
      description = "Pass even if some pairs never met, as in a short run.")
  private boolean anyPairs;

  @Option(names = "--disasters", description = "Add salvages, accepted losses and merges.")
  private boolean disasters;

  @Option(names = "--whole", description = "Do not shrink the scripts that fail.")
  private boolean whole;

  @Option(names = "--without", split = ",", description = "Verbs and options to leave out.")
  private Set<String> without = Set.of();

  @Option(names = "--replay", description = "Play the script in this file, and show its answers.")
  private @Nullable Path file;

  @Option(names = "--trace", description = "With --replay, also print each message and log line.")
  private boolean trace;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ScriptsMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    return (file == null ? drawAndPlay() : replay(file)) ? 0 : 1;
  }

  private boolean replay(Path script) throws IOException {
    Trial trial =
        WorldDoor.play(Script.parse(Files.readString(script)), trace ? System.out::println : null);
    System.out.println(trial);
    return trial.failure() == null;
  }

  private boolean drawAndPlay() {
    long startNanos = System.nanoTime();
    Pairs pairs = new Pairs(this::allows);
    ConcurrentSkipListMap<Long, Trial> failed = new ConcurrentSkipListMap<>();
    AtomicLong cutShort = new AtomicLong();
    AtomicLong drawn = new AtomicLong();
    AtomicLong played = new AtomicLong();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> {
          for (long n;
              failed.size() < failuresMax
                  && !(quick && pairs.unmet().isEmpty())
                  && (n = drawn.getAndIncrement()) < count; ) {
            Script script = Grammar.draw(first + n, this::allows);
            if (quick && n >= QUICK_SCRIPTS_MIN && !pairs.mayGainFrom(script)) {
              continue;
            }
            Trial trial = play(disasters ? Disasters.addTo(script) : script);
            played.incrementAndGet();
            pairs.add(trial);
            cutShort.addAndGet(trial.judgedToEnd() || trial.failure() != null ? 0 : 1);
            if (trial.failure() != null) {
              System.err.println("seed " + (first + n) + ": " + trial.verdict());
              failed.put(first + n, trial);
            }
          }
        });
    List.copyOf(failed.values()).parallelStream().limit(failuresMax).forEach(this::show);
    List<String> unmet = pairs.unmet();
    if (failed.isEmpty() && !anyPairs) {
      unmet.forEach(pair -> System.out.println("NEVER MET: " + pair));
    }
    System.out.printf(
        "%d scripts from seed %d, %d failed, %d judged only in part, %d of %d pairs met, in %d s%n",
        played.get(),
        first,
        failed.size(),
        cutShort.get(),
        pairs.count() - unmet.size(),
        pairs.count(),
        (System.nanoTime() - startNanos) / 1_000_000_000);
    return failed.isEmpty()
        && cutShort.get() <= 1 + played.get() / 100
        && (anyPairs || unmet.isEmpty());
  }

  private boolean allows(String feature) {
    return Stream.of(feature.split(" ")).noneMatch(without::contains);
  }

  private void show(Trial failed) {
    Trial shrunk = whole ? failed : Shrinker.shrink(failed, ScriptsMain::play);
    System.out.printf(
        "# FAILED at seed %d: %s%n%s%n%n", failed.script().seed(), failed.verdict(), shrunk);
  }

  private static Trial play(Script script) {
    return WorldDoor.play(script, null);
  }
}
