package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Failure;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A client's link to one node drops the packets that are over some size, or some of any size. */
class LargePacketTest {
  private static final int JOBS = 12;
  private static final int BEHIND_LINK = 2;

  /** After this long the transport gives a stuck connection up. */
  private static final long SILENCE_MILLIS = 5_000;

  private final SmallCluster cluster = new SmallCluster(1);
  private final List<String> saved = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();
  private double lossChance;
  private int sentOverLink;
  private int jobsMade;

  @Test
  void enqueuesGoRoundALinkThatDropsEveryPacket() {
    assertAllAreSaved(0);
  }

  @Test
  void andRoundOneThatDropsOnlyLargeOnes() {
    assertAllAreSaved(1_300);
  }

  @Test
  void theyDoNotReturnToItWhileItDropsThem() {
    Host<Producer> host = startProducer(1_300);
    enqueueFor(host, 10_000);
    assertThat(enqueueFor(host, 100_000)).isLessThan(100);
  }

  @Test
  void enqueuesGoRoundALinkThatLosesPacketsAndReturnOnceItIsMended() {
    lossChance = 0.2;
    Host<Producer> host = startProducer(Integer.MAX_VALUE);
    assertThat(enqueueFor(host, 10_000)).isGreaterThan(400);
    assertThat(enqueueFor(host, 20_000)).isLessThan(100);
    lossChance = 0;
    enqueueFor(host, 40_000);
    sentOverLink = 0;
    enqueueFor(host, 2_000);
    assertThat(sentOverLink).isPositive();
  }

  private Host<Producer> startProducer(int packetBytesMax) {
    cluster.world.runFor(3_000);
    Host<Producer> host = cluster.world.addHost(100, at -> new Producer(at, packetBytesMax));
    host.start();
    return host;
  }

  /** Returns the longest time that a round of jobs took. */
  private long enqueueFor(Host<Producer> host, long millis) {
    long longest = 0;
    for (long end = cluster.world.nowMillis() + millis; cluster.world.nowMillis() < end; ) {
      long startMillis = cluster.world.nowMillis();
      saved.clear();
      host.execute(Producer::enqueue);
      cluster.world.await("the jobs are saved", () -> saved.size() == JOBS, 16_000);
      longest = Math.max(longest, cluster.world.nowMillis() - startMillis);
      cluster.world.runFor(lossChance > 0 ? 50 : 1_000);
    }
    return longest;
  }

  private void assertAllAreSaved(int packetBytesMax) {
    startProducer(packetBytesMax).execute(Producer::enqueue);
    cluster.world.runFor(16_000);

    assertThat(failures).isEmpty();
    assertThat(saved).hasSize(JOBS);
  }

  private final class Producer implements Program, ClientCore.EnqueueListener {
    private final Host<?> host;
    private final ClientCore core;
    private final int packetBytesMax;

    Producer(Platform platform, int packetBytesMax) {
      this.packetBytesMax = packetBytesMax;
      host = Objects.requireNonNull(cluster.world.host(platform.self()));
      core = new ClientCore(platform.clock(), platform.random(), this::dial, List.of("1"), 15_000);
    }

    void enqueue() {
      for (int job = 0; job < JOBS; job++) {
        core.enqueue(
            new NewJob("job" + jobsMade++, "a", "a", 0, 0, Map.of(), new byte[4_000]), this);
      }
    }

    @Override
    public void saved(String id, EnqueueResult result) {
      saved.add(id);
    }

    @Override
    public void failed(String id, Failure failure) {
      failures.add(failure);
    }

    @Override
    public void tick() {
      core.tick();
    }

    @Override
    public void flush() {
      core.flush();
    }

    private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
      Host<?> server = cluster.host(Integer.parseInt(address));
      Connection connection =
          host.dial(server, listener::opened, listener::received, listener::closed);
      return server.id() == BEHIND_LINK ? new NarrowLink(connection, packetBytesMax) : connection;
    }
  }

  /** As in TCP, nothing passes a packet that is always lost. */
  private final class NarrowLink implements Link {
    private final Connection connection;
    private final int packetBytesMax;
    private boolean stuck;
    private long stalledUntilMillis;

    NarrowLink(Connection connection, int packetBytesMax) {
      this.connection = connection;
      this.packetBytesMax = packetBytesMax;
    }

    @Override
    public void send(Message message) {
      send(message, () -> {});
    }

    @Override
    public void send(Message message, Runnable gone) {
      if (!stuck && Node.codec().encode(message).length > packetBytesMax) {
        stuck = true;
        cluster.world.afterMillis(SILENCE_MILLIS, connection::sever);
      }
      sentOverLink++;
      long stallMillis = 0;
      while (lossChance > 0
          && cluster.world.chance(stallMillis == 0 ? 2 * lossChance : lossChance)) {
        // A request or its answer is sent again, after twice as long each time.
        stallMillis = 2 * stallMillis + 200;
      }
      if (stallMillis > 0 && cluster.world.nowMillis() >= stalledUntilMillis) {
        stalledUntilMillis = cluster.world.nowMillis() + stallMillis;
        connection.stall(stallMillis);
      }
      if (stuck) {
        gone.run();
      } else {
        connection.send(message, gone);
      }
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
