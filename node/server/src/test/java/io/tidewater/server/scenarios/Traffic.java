package io.tidewater.server.scenarios;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.Link;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Jobs from producers to workers, all with the real client's core. At first one a millisecond. */
public final class Traffic {
  /** A type whose handler never returns. */
  public static final String HUNG = "hung";

  public final List<Long> enqueueMillis = new ArrayList<>();
  public final List<Long> waitMillis = new ArrayList<>();
  public final Map<String, Long> longestWaitByType = new HashMap<>();
  public final Map<String, Long> unstarted = new HashMap<>();
  public final List<Host<?>> clients = new ArrayList<>();
  public int dials;
  public int completed;
  public int reruns;
  public int hung;

  /** Of every ten jobs, so many are of that type. */
  public int hungTenths;

  public boolean resendsAfterTimeouts;
  public final List<Long> startMillis = new ArrayList<>();
  public int runningPeak;
  public long runMillis;
  private int running;
  private final World world;
  private final List<String> seeds;
  private final int types;
  private final List<Host<Client>> producers = new ArrayList<>();
  private final int slots;
  private long stalledUntilMillis;
  private boolean producing = true;
  private int sent;
  private int workersTagged;
  private int jobsPerSecond = 1_000;
  private long owedThousandths;

  /** Takes five host IDs from {@code firstHost} up. */
  public Traffic(World world, int firstHost, List<String> seeds) {
    this(world, firstHost, seeds, 20, 8);
  }

  public Traffic(World world, int firstHost, List<String> seeds, int types, int slots) {
    this(world, firstHost, seeds, types, slots, 1, slots > 0 ? 4 : 0);
  }

  public Traffic(
      World world,
      int firstHost,
      List<String> seeds,
      int types,
      int slots,
      int producerCount,
      int workers) {
    this.types = types;
    this.slots = slots;
    this.world = world;
    this.seeds = seeds;
    IntStream.range(0, producerCount).forEach(i -> producers.add(startClient(firstHost + i)));
    IntStream.range(0, workers)
        .forEach(i -> startClient(firstHost + producerCount + i).execute(Client::work));
    world.runFor(500);
    produce();
  }

  /** The producer then goes through other nodes among more leaders than that. */
  public void limitConnections(int count) {
    producers.forEach(producer -> producer.execute(client -> client.core.limitConnections(count)));
  }

  public void setRate(int perSecond) {
    jobsPerSecond = perSecond;
  }

  public void stopProducing() {
    producing = false;
  }

  /** No handler returns for this long. */
  public void stallFor(long millis) {
    stalledUntilMillis = world.nowMillis() + millis;
  }

  public int sent() {
    return sent;
  }

  public String summary() {
    return "%d jobs, %d runs: enqueue p99 %d ms, longest %d; wait p99 %d ms, longest %d"
        .formatted(
            sent,
            waitMillis.size(),
            percentile(enqueueMillis, 0.99),
            percentile(enqueueMillis, 1),
            percentile(waitMillis, 0.99),
            percentile(waitMillis, 1));
  }

  private Host<Client> startClient(int id) {
    Host<Client> host = world.addHost(id, Client::new);
    host.start();
    clients.add(host);
    return host;
  }

  private void produce() {
    if (producing) {
      for (owedThousandths += jobsPerSecond; owedThousandths >= 1_000; owedThousandths -= 1_000) {
        producers.get(sent % producers.size()).execute(Client::enqueue);
      }
      world.afterMillis(1, () -> produce());
    }
  }

  public static long percentile(List<Long> values, double rank) {
    return values.stream().sorted().toList().get((int) (rank * (values.size() - 1)));
  }

  private final class Client implements Program, ClientCore.EnqueueListener, Subscription.Listener {
    private final Host<?> host;
    private final ClientCore core;
    private @Nullable Subscription subscription;

    Client(Platform platform) {
      host = Objects.requireNonNull(world.host(platform.self()));
      core = new ClientCore(platform.clock(), platform.random(), this::dial, seeds, 30_000);
    }

    void enqueue() {
      String id = world.nowMillis() + "/" + ++sent;
      unstarted.put(id, world.nowMillis());
      send(id);
    }

    private void send(String id) {
      String type = sent % 10 < hungTenths ? HUNG : "type" + sent % types;
      core.enqueue(new NewJob(id, "default", type, 0, 0, Map.of(), new byte[500]), this);
    }

    void work() {
      var tag = new WorkerTag(++workersTagged, "worker", "", slots);
      subscription = core.subscribe(new Demand("default", List.of(), slots, 0).with(tag), this);
    }

    @Override
    public void saved(String id, EnqueueResult result) {
      enqueueMillis.add(ageOf(id));
    }

    @Override
    public void failed(String id, Failure failure) {
      if (!resendsAfterTimeouts) {
        throw new AssertionError(id, failure);
      }
      send(id);
    }

    @Override
    public void start(Lease lease) {
      if (lease.delivery().job().type().equals(HUNG)) {
        hung++;
        return;
      }
      String id = lease.delivery().job().id();
      reruns += unstarted.remove(id) == null ? 1 : 0;
      waitMillis.add(ageOf(id));
      longestWaitByType.merge(lease.delivery().job().type(), ageOf(id), Math::max);
      startMillis.add(world.nowMillis());
      runningPeak = Math.max(runningPeak, ++running);
      world.afterMillis(
          Math.max(runMillis, stalledUntilMillis - world.nowMillis()) + world.random().nextInt(10),
          () -> host.execute(_ -> finish(lease)));
    }

    private void finish(Lease lease) {
      running--;
      Objects.requireNonNull(subscription)
          .finish(lease, Outcome.Action.COMPLETE, "", Outcome.BY_POLICY);
    }

    @Override
    public void confirmed(Lease lease, Outcome outcome, Outcome.Status status) {
      completed += outcome.action() == Outcome.Action.COMPLETE ? 1 : 0;
    }

    @Override
    public void tick() {
      core.tick();
    }

    @Override
    public void flush() {
      core.flush();
    }

    private long ageOf(String id) {
      return world.nowMillis() - Long.parseLong(id, 0, id.indexOf('/'), 10);
    }

    private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
      dials++;
      Host<?> server = Objects.requireNonNull(world.host(Integer.parseInt(address)));
      return host.dial(server, listener::opened, listener::received, listener::closed);
    }
  }
}
