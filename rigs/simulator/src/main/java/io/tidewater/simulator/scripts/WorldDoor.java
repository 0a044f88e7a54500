package io.tidewater.simulator.scripts;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import io.tidewater.model.script.Door;
import io.tidewater.model.script.Player;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Step;
import io.tidewater.model.script.Trial;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.LogTap;
import io.tidewater.simulator.load.NativeCalls;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real nodes and the Java client's core, in simulated time. It has every feature of a script. */
public final class WorldDoor implements Door {
  private static final long PATIENCE_MILLIS = 200_000;
  private static final long CATCH_UP_MILLIS = 500;

  private final World world;

  private final boolean salvages;
  private Nodes nodes;
  private CompletableFuture<?> lastUpset;
  private boolean leadersChanged;
  private int fillers;
  private @Nullable Backup kept;

  private WorldDoor(World world, Script script) {
    this.world = world;

    if (script.seed() % Script.SHAPES == 0) {
      world.network().useCodec(Node.codec());
    }
    salvages = script.steps().contains(Step.parse("salvage"));
    nodes = new Nodes(world, 1, salvages ? 1 : copiesOf(script));
    lastUpset = nodes.found().thenCompose(_ -> ageLog());
  }

  /** One node is quicker, and has all IDs in one shard. */
  static int copiesOf(Script script) {
    return script.seed() % Script.SHAPES % 3 == 0 ? 3 : 1;
  }

  /** The result depends on the script alone, whether it is traced or not. */
  public static Trial play(Script script, @Nullable Consumer<String> tracer) {
    World world = new World(script.seed());
    if (tracer != null) {
      world.traceTo(tracer);
    }
    return ScopedValue.where(LogTap.WORLD, world)
        .call(() -> new WorldDoor(world, script).play(script));
  }

  private Trial play(Script script) {
    Player player = new Player(script, this, "");
    try {
      CompletableFuture<?> played = lastUpset.thenCompose(_ -> player.play());
      world.await("the script ends", played::isDone, PATIENCE_MILLIS);
      played.join();
      return player.judge(List.of());
    } catch (RuntimeException | AssertionError e) {
      return player.failedWith(e);
    }
  }

  @Override
  public CompletableFuture<Answer> send(Call call) {
    return switch (call) {
      case Call.SlowReads(long millis) -> {
        nodes.delayReads(millis);
        yield CompletableFuture.completedFuture(new Answer.Ok());
      }
      case Call.Disturb(var upset) -> {
        leadersChanged |= upset != Call.Upset.SPILL && upset != Call.Upset.BACKUP;
        lastUpset = lastUpset.thenCompose(_ -> sleep(0)).thenCompose(_ -> begin(upset));
        yield lastUpset.thenApply(_ -> new Answer.Ok());
      }
      default -> nodes.onClient(client -> client.send(call, () -> leadersChanged));
    };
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
    return 3;
  }

  @Override
  public long lateMillis() {
    return 5_000;
  }

  private CompletableFuture<?> begin(Call.Upset upset) {
    return switch (upset) {
      case SPILL -> fillUntil(nodes.watchSpills());
      case RESTART -> nodes.restartEach();
      case FAILOVER -> nodes.killOne();
      case POWER_CUT -> nodes.cutPower();
      case SPLIT -> nodes.split();
      case MOVE -> nodes.move();
      case RESTORE -> restore();
      case BACKUP -> Backup.of(nodes).thenAccept(backup -> kept = backup);
      case MERGE -> restore().thenCompose(this::merge);
      case SALVAGE -> nodes.loseIndexes().thenCompose(_ -> ageLog());
      case ACCEPT_LOSS -> sleep(CATCH_UP_MILLIS).thenCompose(_ -> nodes.loseMostCopies());
      case STORM, BUSY, CROWDING, DROPPING ->
          throw new IllegalArgumentException("no step: " + upset);
    };
  }

  /** A shard whose log still has its first entry needs no salvage. */
  private CompletableFuture<?> ageLog() {
    CompletableFuture<?> done = CompletableFuture.allOf();
    for (int i = 0; salvages && i < 24; i++) {
      Name name = new Name(NativeCalls.FILLER, "f" + fillers++);
      Call enqueue =
          new Call.Enqueue(name, "f", "f".repeat(30_000), 600_000, null, false, Standing.NONE);
      done =
          done.thenCompose(_ -> send(enqueue)).thenCompose(_ -> send(new Call.Cancel(name, null)));
    }
    return done;
  }

  private CompletableFuture<?> fillUntil(BooleanSupplier spilled) {
    if (spilled.getAsBoolean()) {
      long bound = nowNanos() / 1_000_000 + skewMillis();
      Call purge =
          new Call.Bulk(
              Call.Sweep.PURGE,
              new Call.Filter(NativeCalls.FILLER, null, null, null, 0, bound),
              false);
      return nodes.call(core -> NativeCalls.send(core, purge));
    }
    return nodes
        .call(core ->
            CompletableFuture.allOf(
                IntStream.range(0, 100)
                    .mapToObj(_ -> new Name(NativeCalls.FILLER, "f" + fillers++))
                    .map(name ->
                        NativeCalls.send(
                            core,
                            new Call.Enqueue(name, "f", "", 600_000, null, false, Standing.NONE)))
                    .toArray(CompletableFuture<?>[]::new)))
        .thenCompose(_ -> nodes.until(() -> true))
        .thenCompose(_ -> fillUntil(spilled));
  }

  private CompletableFuture<Backup> restore() {
    return Backup.of(nodes)
        .thenCompose(backup -> sleep(0).thenCompose(_ -> moveTo(backup)).thenApply(_ -> backup));
  }

  private CompletableFuture<?> moveTo(Backup backup) {
    nodes.stop();
    nodes = nodes.successor();
    return nodes
        .found()
        .thenCompose(_ -> ageLog())
        .thenCompose(_ -> backup.restoreInto(nodes, world.random()));
  }

  private CompletableFuture<?> merge(Backup restored) {
    return Objects.requireNonNullElse(kept, restored).mergeInto(nodes, world.random());
  }
}
