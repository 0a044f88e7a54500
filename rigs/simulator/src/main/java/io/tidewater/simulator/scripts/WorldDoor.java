package io.tidewater.simulator.scripts;

import io.tidewater.client.Selections;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Sweep;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import io.tidewater.model.script.Door;
import io.tidewater.model.script.Player;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Trial;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.LogTap;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.load.NativeCalls;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real nodes and the Java client's core, in simulated time. It has every feature of a script. */
public final class WorldDoor implements Door {
  private static final long PATIENCE_MILLIS = 200_000;

  private final World world;
  private final boolean holdsFormat;
  private Nodes nodes;
  private CompletableFuture<?> lastUpset;
  private boolean leadersChanged;
  private int fillers;

  private WorldDoor(World world, boolean holdsFormat, long shape) {
    this.world = world;
    this.holdsFormat = holdsFormat;
    if (shape == 0 || holdsFormat) {
      world.network().useCodec(Node.codec());
    }
    // One node is quicker, and has all IDs in one shard.
    nodes = new Nodes(world, 1, shape % 3 == 0 ? 3 : 1, holdsFormat);
    lastUpset = nodes.found();
  }

  /** The result depends on the script alone, whether it is traced or not. */
  public static Trial play(Script script, @Nullable Consumer<String> tracer) {
    World world = new World(script.seed());
    if (tracer != null) {
      world.traceTo(tracer);
    }
    return ScopedValue.where(LogTap.WORLD, world)
        .call(() ->
            new WorldDoor(
                    world, script.seed() >= Scenario.FIRST_HELD_SEED, script.seed() % Script.SHAPES)
                .play(script));
  }

  @Override
  public boolean marksLetters() {
    return !holdsFormat;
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
        leadersChanged |= upset != Call.Upset.SPILL;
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
      case STORM, BUSY, CROWDING, DROPPING ->
          throw new IllegalArgumentException("no step: " + upset);
    };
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

  /** As {@code Backups} does it, but with no file, as that class needs threads. */
  private CompletableFuture<?> restore() {

    return nodes
        .call(ClientCore::presentTopology)
        .thenCompose(topology ->
            export(Operation.EXPORT, List.of())
                .thenCompose(jobs -> export(Operation.EXPORT_FINISHED, jobs))
                .thenCompose(jobs -> sleep(0).thenCompose(_ -> restore(topology.map(), jobs))));
  }

  private CompletableFuture<List<JobView>> export(Operation operation, List<JobView> before) {
    return nodes
        .call(core -> NativeCalls.sweep(core, new Sweep(operation, Selections.all(), false), null))
        .thenApply(page -> Stream.concat(before.stream(), page.jobs().stream()).toList());
  }

  private CompletableFuture<?> restore(ClusterMap map, List<JobView> jobs) {
    nodes.stop();
    nodes = nodes.successor();
    List<LongFunction<ControlRequest>> settings = new ArrayList<>();
    map.defined()
        .limits()
        .forEach((name, limit) -> settings.add(id -> new ControlRequest.PutLimit(id, name, limit)));
    new TreeMap<>(map.policies())
        .forEach((name, policy) ->
            settings.add(
                id -> new ControlRequest.ChangePolicy(id, name, PolicyChange.restoring(policy))));
    CompletableFuture<?> done = nodes.found();
    for (LongFunction<ControlRequest> setting : settings) {
      done = done.thenCompose(_ -> nodes.call(core -> core.control(setting)));
    }
    return done.thenCompose(
        _ -> nodes.call(core -> core.restore(world.random().nextLong()).save(jobs, null, null)));
  }
}
