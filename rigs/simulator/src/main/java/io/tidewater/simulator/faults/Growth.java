package io.tidewater.simulator.faults;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.cluster.Console;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An operator who adds, drains and removes nodes, which makes replicas move and shards split. */
final class Growth {
  static final int JOINS_MAX = 3;

  private final Stage stage;
  private final Console console;
  private final Set<Integer> retired = new HashSet<>();
  private int joins;

  Growth(Stage stage) {
    this.stage = stage;
    this.console = new Console(stage.world, stage.cluster);
  }

  List<Fault> all() {
    return List.of(
        new Fault("node joins", this::join),
        new Fault("node joins", this::join),
        new Fault("node drained", () -> retire(Duty.DRAINING)),
        new Fault("node removed", () -> retire(Duty.REMOVING)));
  }

  private void join() {
    if (joins++ < JOINS_MAX) {
      stage.cluster.add(true, stage.scenario.dispatchNodes() == 0);
    }
  }

  private void retire(Duty duty) {
    List<ClusterMap.Member> active =
        stage.cluster.map().members().stream()
            .filter(member -> member.log() && !retired.contains(member.id()))
            .toList();
    if (active.size() <= stage.scenario.copies()) {
      return;
    }
    ClusterMap.Member member = stage.anyOf(active);
    if (duty == Duty.REMOVING) {
      if (stage.cluster.seeds().contains(member.address())) {
        return;
      }
      stage.cluster.expectToLeave(member.id());
    }
    retired.add(member.id());
    console.send(
        new ControlRequest.SetDuty(1, member.id(), duty),
        _ -> {
          if (duty == Duty.DRAINING && stage.world.chance(0.5)) {
            stage.thenAfter(stage.anyMillis(), () -> takeBack(member.id()));
          }
        });
  }

  /** It may be given replicas again that it has just deleted. */
  private void takeBack(int node) {
    stage.world.count("a drained node was taken back");
    console.send(new ControlRequest.SetDuty(1, node, Duty.ACTIVE), _ -> retired.remove(node));
  }
}
