package io.tidewater.simulator.load;

import io.tidewater.client.core.Failure;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Upset;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.script.Door;
import io.tidewater.model.script.Grammar;
import io.tidewater.model.script.Player;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Trial;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.history.History;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client that plays the reference model's scripts amid a run's faults, each in its own queues.
 */
final class Scripts implements Door {
  private static final int AT_ONCE = 3;
  private static final long ASK_AGAIN_MILLIS = 100;
  private static final long WATCH_MILLIS = 10;
  private static final long TIDY_MILLIS = 200;

  private final World world;
  private final Cluster cluster;
  private final Scenario scenario;
  private final List<Player> players = new ArrayList<>();
  private final List<CompletableFuture<Answer>> open = new ArrayList<>();
  private final List<Exchange> splits = new ArrayList<>();
  private @Nullable Client life;
  private long startNanos;
  private int playing;
  private boolean stopped;
  private boolean tidied;

  Scripts(World world, Cluster cluster, Scenario scenario) {
    this.world = world;
    this.cluster = cluster;
    this.scenario = scenario;
  }

  /** For each life of the client. The scripts outlast it. */
  void begin(Client client) {
    life = client;
    List.copyOf(open).forEach(call -> call.complete(new Answer.Unknown()));
    if (players.isEmpty()) {
      startNanos = nowNanos();
      if (upset() == null) {
        watchForSplits();
      }
      for (int i = 0; i < AT_ONCE; i++) {
        playAnother();
      }
    }
  }

  /** Each script skips to its ending, and then what they have left is removed. */
  void stop() {
    stopped = true;
    players.forEach(Player::skipToEnding);
    tidy();
  }

  boolean isQuiet() {
    return tidied;
  }

  /** For when the cluster has recovered. */
  void judge() {
    boolean dropped =
        world.counts().keySet().stream()
            .anyMatch(line -> line.contains("drops records of finished jobs"));
    List<Exchange> faults =
        Stream.of(Upset.values())
            .filter(upset ->
                upset == Upset.CROWDING || upset == upset() || (upset == Upset.DROPPING && dropped))
            .map(upset ->
                new Exchange(
                    upset == Upset.CROWDING ? -2 : upset == Upset.DROPPING ? -4 : -3,
                    startNanos,
                    nowNanos(),
                    new Call.Disturb(upset),
                    new Answer.Ok()))
            .toList();
    for (Player player : players) {
      Trial trial = player.judge(Stream.concat(faults.stream(), splits.stream()).toList());

      Check.MODEL_ALLOWS.require(trial.failure() == null, () -> "\n" + trial);
      world.count(trial.judgedToEnd() ? "script judged" : "script judged only in part");
    }
  }

  @Override
  public CompletableFuture<Answer> send(Call call) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    open.removeIf(CompletableFuture::isDone);
    open.add(answer);
    send(Objects.requireNonNull(life), call, 0, answer);
    return answer;
  }

  /** Load alone can split the shards of a calm cluster that began with few. */
  private void watchForSplits() {
    int shards = cluster.map().shards().size();
    long seenAtNanos = nowNanos();
    world.afterMillis(
        WATCH_MILLIS,
        () -> {
          if (cluster.map().shards().size() > shards) {
            var split = new Call.Disturb(Upset.SPLIT);
            splits.add(
                new Exchange(-10 - splits.size(), seenAtNanos, nowNanos(), split, new Answer.Ok()));
          }
          watchForSplits();
        });
  }

  private void send(Client client, Call call, long afterMillis, CompletableFuture<Answer> answer) {
    client.after(
        afterMillis,
        () -> {
          CompletableFuture<Answer> sent = client.send(call, () -> upset() != null);
          client.when(
              sent,
              _ -> {
                if (call instanceof Call.Poll && hadNoTurn(sent)) {
                  send(client, call, ASK_AGAIN_MILLIS, answer);
                } else {
                  answer.complete(sent.join());
                }
              });
        });
  }

  /** The workers of all queues together can fill the smallest dispatchers. */
  private boolean hadNoTurn(CompletableFuture<Answer> poll) {
    Failure failure = poll.isCompletedExceptionally() ? Failure.of(poll.exceptionNow()) : null;
    return scenario.dispatchMemoryBytes() <= 64 << 10
        && failure != null
        && failure.code().equals("dispatch_memory_full");
  }

  @Override
  public CompletableFuture<?> sleep(long millis) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    world.afterMillis(millis, () -> done.complete(true));
    return done;
  }

  @Override
  public long nowNanos() {
    return Host.EPOCH_MILLIS * 1_000_000 + world.nowNanos();
  }

  @Override
  public long skewMillis() {
    return cluster.audits().history().clockToleranceNanos() / 1_000_000 + 1;
  }

  /** A shard with no room may hold a call until the run ends. */
  @Override
  public long lateMillis() {
    return 600_000;
  }

  private @Nullable Upset upset() {
    return switch (scenario.weather()) {
      case CALM -> scenario.growing() ? Upset.MOVE : null;
      case RELAY_FAILOVERS, ROLLING_RESTARTS, STARVATION, CLOCKS -> Upset.RESTART;
      case DISPATCHER_LOSSES -> Upset.FAILOVER;
      case FULL_DISKS, STORM -> Upset.STORM;
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure is thrown outside the future.
  private void playAnother() {
    // The run would have to wait for whatever lasts long.
    String text = Grammar.draw(world.random().nextLong(), this::allows).toString();
    Script script =
        Script.parse(text.replace("60000", "8000").replaceFirst("\n", "\nset-lease to=8000\n"));
    players.add(new Player(script, this, History.SCRIPTED + players.size()));
    playing++;
    CompletableFuture<?> played = players.getLast().play();
    played.whenComplete(
        (_, _) -> world.afterMillis(world.random().nextLong(1_000), () -> ended(played)));
  }

  /** The run has faults of its own, and its audit of the quota knows nothing of these jobs. */
  private boolean allows(String feature) {
    return !Grammar.UPSETS.contains(feature) && !feature.equals("enqueue bytes");
  }

  private void ended(CompletableFuture<?> played) {
    played.join();
    playing--;
    if (!stopped) {
      playAnother();
    }
  }

  /**
   * It goes on while the cluster has any job, as an enqueue that got no answer may still be saved.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure keeps the scripts from being quiet.
  private void tidy() {
    if (playing > 0
        || (tidied
            && cluster.running().stream()
                .allMatch(host -> host.program().node().unfinishedLed() == 0))) {
      world.afterMillis(TIDY_MILLIS, this::tidy);
      return;
    }
    List<CompletableFuture<Answer>> calls = new ArrayList<>();
    for (String type : Grammar.TYPES) {
      calls.add(removeSoFar(Call.Sweep.PURGE, type));
      // A job that dies while the purge is on its way must be within the deletion's time.
      calls.add(calls.getLast().thenCompose(_ -> removeSoFar(Call.Sweep.DELETE_DEAD, type)));
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          tidied = calls.stream().allMatch(call -> call.join().equals(new Answer.Count(0)));
          world.afterMillis(tidied ? 10 * TIDY_MILLIS : TIDY_MILLIS, this::tidy);
        });
  }

  private CompletableFuture<Answer> removeSoFar(Call.Sweep sweep, String type) {
    var all = new Call.Filter(null, type, null, null, 0, nowNanos() / 1_000_000);
    return send(new Call.Bulk(sweep, all, false));
  }
}
