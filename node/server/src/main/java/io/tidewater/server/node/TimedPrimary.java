package io.tidewater.server.node;

import io.tidewater.control.ClusterClock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Primary;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Shows a standby's clock the time on each of its primary's pages, before the page is used. */
record TimedPrimary(Primary primary, ClusterClock clock, Supplier<Topology> topology)
    implements Primary {
  @Override
  public void readMap(Mirroring of, Consumer<ClusterMap> done, Consumer<String> failed) {
    primary.readMap(of, done, failed);
  }

  @Override
  public void changeClosing(Mirroring of, PolicyChange change, Runnable tried) {
    primary.changeClosing(of, change, tried);
  }

  @Override
  public void abandonCalls() {
    primary.abandonCalls();
  }

  @Override
  public void pull(
      Mirroring of,
      ShardRequest.Pull request,
      Consumer<ShardReply.Pulled> done,
      Consumer<String> failed) {
    long sentAtMillis = clock.monotonicMillis();
    primary.pull(
        of,
        request,
        page -> {
          ClusterMap map = topology.get().map();
          Mirroring now = Mirroring.of(map);
          if (page.timeMillis() != null && now != null && now.follows()) {
            clock.follow(page.timeMillis(), clock.monotonicMillis() - sentAtMillis, map);
          }
          done.accept(page);
        },
        failed);
  }
}
