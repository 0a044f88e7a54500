package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.limits.Issuer;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.LimitMessage.CountRefused;
import io.tidewater.protocol.message.LimitMessage.PermitsGranted;
import io.tidewater.protocol.message.LimitMessage.PermitsWanted;
import io.tidewater.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

@NullUnmarked
class IssuerTest {
  private static final Epoch OF_HOME = new Epoch(2, 1, 1, 1L);

  private final StandIn shard = new StandIn();
  private final Issuer issuer =
      new Issuer(shard, new Platform(1, shard, null, shard, null, null, null));

  @Test
  void aStandInYieldsOnceTheHomeShardHasCountedItsShard() {
    ask(1, true);
    shard.counted = OF_HOME;
    issuer.receive(new CountRefused("q", shard.granted.getFirst(), OF_HOME));
    ask(2, false);

    assertThat(shard.granted).hasSize(1);
  }

  @Test
  void aStandInOutbidsAnEpochThatOnlyOtherShardsKnow() {
    ask(1, true);
    issuer.receive(new CountRefused("q", shard.granted.getFirst(), OF_HOME));
    ask(2, false);

    assertThat(shard.granted.getLast()).isGreaterThan(OF_HOME);
  }

  private void ask(long number, boolean standIn) {
    issuer.receive(1, new PermitsWanted(1, "q", standIn, 7, number, null, false, List.of()));
  }

  /** A shard that is home to no queue, where time stands still and commits are instant. */
  private static final class StandIn implements Issuer.Host, Network, Clock {
    final List<Epoch> granted = new ArrayList<>();
    Epoch counted;

    @Override
    public void send(int node, Message message) {
      granted.add(((PermitsGranted) message).epoch());
    }

    @Override
    public boolean isBroken(int node) {
      return false;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public long monotonicNanos() {
      return 0;
    }

    @Override
    public int shard() {
      return 1;
    }

    @Override
    public long term() {
      return 1;
    }

    @Override
    public boolean owns(long hash) {
      return false;
    }

    @Override
    public Topology topology() {
      return new Topology(
          new ClusterMap(
              1,
              1,
              ClusterMap.FORMAT_MAX,
              1,
              List.of(),
              List.of(),
              List.of(),
              Map.of(),
              Map.of(),
              List.of(),
              List.of(),
              List.of(),
              0,
              List.of(),
              null,
              null,
              null,
              null,
              null,
              null));
    }

    @Override
    public Epoch epochOf(String queue) {
      return counted;
    }

    @Override
    public void afterCommit(Runnable action) {
      action.run();
    }
  }
}
