package io.tidewater.simulator.regions;

import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;

/** Faults in one region, and on its link to the other. None destroys what a majority had saved. */
final class RegionFaults {
  private final World world;
  private final Region region;
  private final Region other;
  private final List<Runnable> undos = new ArrayList<>();
  private boolean hasLostDisk;
  private boolean isOver;

  RegionFaults(World world, Region region, Region other) {
    this.world = world;
    this.region = region;
    this.other = other;
  }

  void start() {
    world.afterMillis(
        world.random().nextLong(300, 5_000),
        () -> {
          if (!isOver) {
            strike();
            start();
          }
        });
  }

  /** Undoes all that are under way. */
  void end() {
    isOver = true;
    List.copyOf(undos).forEach(Runnable::run);
    undos.clear();
  }

  private void strike() {
    Host<RegionNode> host = region.nodes().get(world.random().nextInt(region.nodes().size()));
    switch (world.random().nextInt(8)) {
      case 0 -> kill("node killed", List.of(host));
      case 1 -> kill("power cut to a region", region.nodes());
      case 2 -> {
        if (host.isUp() && !host.isPaused()) {
          host.pause();
          undoSoon("node paused", host::resume);
        }
      }
      case 3 -> cut("node cut off", List.of(host.id()), region.ids());
      case 4 -> cut("regions cut apart", region.ids(), other.ids());
      case 5 -> cut("node cut from the other region", List.of(host.id()), other.ids());
      case 6 -> {
        host.drive().setLatencyMicros(50_000);
        undoSoon("slow disk", () -> host.drive().setLatencyMicros(500));
      }
      default -> loseDisk(host);
    }
  }

  private void loseDisk(Host<RegionNode> host) {
    boolean isWhole =
        region.map().forming().isEmpty()
            && region.nodes().stream()
                .allMatch(each -> each.isUp() && each.program().node().ready());
    if (region.nodes().size() > 1 && isWhole && !hasLostDisk) {
      hasLostDisk = true;
      kill("disk lost", List.of(host));
      host.drive().wipe();
    }
  }

  private void kill(String fault, List<Host<RegionNode>> hosts) {
    hosts.forEach(Host::powerLoss);
    undoSoon(fault, () -> hosts.forEach(Region::restart));
  }

  private void cut(String fault, List<Integer> side, List<Integer> otherSide) {
    world.network().partition(side, otherSide);
    undoSoon(fault, world.network()::heal);
  }

  private void undoSoon(String fault, Runnable undo) {
    world.count(fault);
    undos.add(undo);
    world.afterMillis(
        world.random().nextLong(1, world.chance(0.3) ? 5_000 : 1_200),
        () -> {
          if (undos.remove(undo)) {
            undo.run();
          }
        });
  }
}
