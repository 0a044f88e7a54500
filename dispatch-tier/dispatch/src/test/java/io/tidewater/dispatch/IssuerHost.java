package io.tidewater.dispatch;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.log.limits.Issuer;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.FenceTable;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Message;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.NullUnmarked;

/** The real issuer of permits, on a shard that never fails and has no leases of its own. */
@NullUnmarked
final class IssuerHost implements Issuer.Host, Network {
  static final int NODE = 999;
  static final ClusterMap.Shard SHARD =
      new ClusterMap.Shard(1, 0, Long.MAX_VALUE, List.of(NODE), NODE);

  private final Rig rig;
  private final Issuer issuer;
  private final FenceTable fences;

  IssuerHost(Rig rig) {
    this.rig = rig;
    fences = new FenceTable(rig);
    issuer = new Issuer(this, new Platform(NODE, rig, null, this, null, null, null));
  }

  void receive(int from, LimitMessage.PermitsWanted wanted) {
    issuer.receive(from, wanted);
  }

  @Override
  public void send(int to, Message message) {
    if (message instanceof LimitMessage.CountLeases ask) {
      Horizon horizon = ask.raise() == null ? Horizon.NONE : Horizon.NONE.after(ask.raise());
      var none = new LimitMessage.Count(new Hashes(0, Long.MAX_VALUE), Map.of(), horizon, null);
      rig.after(
          rig.countNanos,
          () ->
              issuer.receive(
                  NODE, new LimitMessage.LeasesCounted(1, ask.queue(), ask.epoch(), 1, none)));
    } else if (message instanceof LimitMessage.LogStarts request) {
      log(request);
    } else {
      var granted = (LimitMessage.PermitsGranted) message;
      rig.after(
          Rig.HOP, () -> rig.node(to).handle(dispatcher -> dispatcher.receive(NODE, granted)));
    }
  }

  @Override
  public boolean isBroken(int node) {
    return false;
  }

  @Override
  public int shard() {
    return SHARD.id();
  }

  @Override
  public long term() {
    return 1;
  }

  @Override
  public Epoch epochOf(String queue) {
    return null;
  }

  @Override
  public boolean owns(long hash) {
    return true;
  }

  @Override
  public Topology topology() {
    return rig.topology;
  }

  @Override
  public void afterCommit(Runnable action) {
    rig.after(2 * Nanos.MILLI, action);
  }

  private void log(LimitMessage.LogStarts request) {
    String queue = request.queue();
    fences.apply(Fence.first(queue, request.epoch(), rig.wallMillis()).adding(request.starts()), 0);
    var logged =
        new LimitMessage.StartsLogged(
            SHARD.id(),
            queue,
            request.epoch(),
            request.number(),
            new Hashes(0, Long.MAX_VALUE),
            request.starts().stream().map(any -> fences.lastStart(queue, any.limit())).toList(),
            fences.isFullOfStarts());
    afterCommit(() -> issuer.receive(logged));
  }
}
