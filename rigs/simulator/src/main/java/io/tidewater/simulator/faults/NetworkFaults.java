package io.tidewater.simulator.faults;

import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import io.tidewater.world.Wires;
import io.tidewater.world.World;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Trouble between hosts. */
final class NetworkFaults {
  private static final long LAG_STEP_MILLIS = 50;

  private final Stage stage;
  private final World world;
  private final Wires wires;
  private final List<Host<?>> clients;

  NetworkFaults(Stage stage, List<Host<?>> clients) {
    this.stage = stage;
    this.world = stage.world;
    this.wires = world.network();
    this.clients = clients;
  }

  List<Fault> all() {
    return List.of(
        cut("node isolated", () -> stage.isolate(stage.anyNode())),
        cut("partition, clients included", this::partition),
        cut("one-way partition", this::oneWay),
        cut("partial partition", () -> wires.cut(stage.anyNode().id(), stage.anyNode().id())),
        cut(
            "client cut from a node",
            () -> wires.cut(stage.anyOf(clients).id(), stage.anyNode().id())),
        new Fault("lossy network", this::lossy),
        new Fault("connections broken", () -> onConnections(Connection::sever)),
        new Fault(
            "connections stalled",
            () ->
                onConnections(link -> link.stall(Math.min(stage.anyMillis(), stage.millisLeft())))),
        new Fault("lagging links", this::lag),
        cut("node's connections reset", this::reset));
  }

  private Fault cut(String name, Runnable cuts) {
    return new Fault(
        name,
        () -> {
          cuts.run();
          stage.healAfter(stage.anyMillis());
        });
  }

  private void partition() {
    Map<Boolean, List<Integer>> sides =
        Stream.concat(stage.cluster.nodes().stream(), clients.stream())
            .map(Host::id)
            .collect(Collectors.partitioningBy(_ -> world.chance(0.5)));
    wires.partition(sides.getOrDefault(true, List.of()), sides.getOrDefault(false, List.of()));
  }

  private void oneWay() {
    int victim = stage.anyNode().id();
    boolean deaf = world.chance(0.5);
    for (Host<?> other : stage.cluster.nodes()) {
      wires.cutOneWay(deaf ? other.id() : victim, deaf ? victim : other.id());
    }
  }

  private void reset() {
    int victim = stage.anyNode().id();
    stage.cluster.nodes().forEach(other -> wires.reset(victim, other.id()));
  }

  /** The lag grows gradually, so that nobody meets a silence. The other way may then be cut. */
  private void lag() {
    int victim = stage.anyNode().id();
    boolean incoming = world.chance(0.75);
    boolean endsInCut = world.chance(0.5);
    long lagMillisMax = stage.anyOf(List.of(300, 1_000, 2_000, 3_000));
    long endMillis = 2 * lagMillisMax + stage.anyMillis();
    for (Host<?> other : stage.cluster.nodes()) {
      int from = incoming ? other.id() : victim;
      int to = incoming ? victim : other.id();
      for (long lag = LAG_STEP_MILLIS; lag <= lagMillisMax; lag += LAG_STEP_MILLIS) {
        long millis = lag;
        stage.thenAfter(2 * lag, () -> wires.setLagMillis(from, to, millis));
      }
      if (endsInCut) {
        stage.thenAfter(2 * lagMillisMax, () -> wires.cutOneWay(to, from));
      }
      stage.undoAfter(endMillis, () -> wires.setLagMillis(from, to, 0));
    }
    stage.healAfter(endMillis);
  }

  private void lossy() {
    List<Double> rates = List.of(0.0, 0.01, 0.05, 0.25);
    wires.setLoss(stage.anyOf(rates));
    wires.setDuplication(stage.anyOf(rates));
    wires.setReordering(stage.anyOf(rates), stage.anyOf(List.of(1, 20, 800)));
    stage.undoAfter(
        stage.anyMillis(),
        () -> {
          wires.setLoss(0);
          wires.setDuplication(0);
          wires.setReordering(0, 0);
        });
  }

  private void onConnections(Consumer<Connection> trouble) {
    stage.anyNode().connections().stream().filter(_ -> world.chance(0.7)).forEach(trouble);
  }
}
