package io.tidewater.server.scenarios.attempts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One process works on two dispatchers' queues. One has a long job, and the other a fatal one. */
class SeveralQueuesCrashTest {
  private static final long LEASE_MILLIS = 3_000;
  private static final long RUN_MILLIS = 60_000;
  private static final int WORKER = 100;

  private final List<Integer> completedAtAttempt = new ArrayList<>();
  private boolean poisoned;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void theLongJobIsNotCharged(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    World world = cluster.world;
    ToIntFunction<String> dispatcher =
        queue -> cluster.node(1).topology().dispatchersOf(queue, 1).getFirst();
    String elsewhere =
        IntStream.range(0, 100)
            .mapToObj(i -> "queue" + i)
            .filter(any -> dispatcher.applyAsInt(any) != dispatcher.applyAsInt(SmallCluster.QUEUE))
            .findFirst()
            .orElseThrow();
    cluster.enqueue("good");
    cluster.enqueue(new NewJob("poison", elsewhere, "a", 0, 0, Map.of(), new byte[1]));
    Host<Worker> host = world.addHost(WORKER, platform -> new Worker(world, platform));
    for (int step = 0; step < 6_000 && completedAtAttempt.isEmpty(); step++) {
      if (poisoned) {
        poisoned = false;
        host.crash();
      } else if (!host.isUp()) {
        host.start();
        host.execute(process -> List.of(SmallCluster.QUEUE, elsewhere).forEach(process::work));
      }
      world.runFor(100);
    }

    assertThat(completedAtAttempt).containsExactly(1);
  }

  private final class Worker implements Program, Subscription.Listener {
    private final World world;
    private final ClientCore core;
    private final List<Subscription> workers = new ArrayList<>();
    private final List<Lease> running = new ArrayList<>();
    private long endsAtMillis;

    Worker(World world, Platform platform) {
      this.world = world;
      core = new ClientCore(platform.clock(), platform.random(), this::dial, List.of("1"), 30_000);
    }

    void work(String queue) {
      workers.add(core.subscribe(new Demand(queue, List.of(), 4, LEASE_MILLIS), this));
    }

    @Override
    public void start(Lease lease) {
      if (lease.delivery().job().id().equals("poison")) {
        poisoned = true;
      } else {
        running.add(lease);
        endsAtMillis = world.nowMillis() + RUN_MILLIS;
      }
    }

    @Override
    public void tick() {
      if (!running.isEmpty() && world.nowMillis() >= endsAtMillis) {
        Lease lease = running.removeFirst();
        completedAtAttempt.add(lease.delivery().lease().attempt());
        workers.getFirst().finish(lease, Outcome.Action.COMPLETE, "", Outcome.BY_POLICY);
      }
      core.tick();
    }

    @Override
    public void flush() {
      core.flush();
    }

    private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
      Host<?> server = Objects.requireNonNull(world.host(Integer.parseInt(address)));
      return Objects.requireNonNull(world.host(WORKER))
          .dial(server, listener::opened, listener::received, listener::closed);
    }
  }
}
