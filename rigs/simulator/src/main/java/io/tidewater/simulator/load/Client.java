package io.tidewater.simulator.load;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Dialer;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.message.Link;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life of a client process: the real client's core on a simulated host. */
public final class Client implements Program {
  /** Of clients that behave as they would among a thousand leaders. */
  private static final double ROUTED_SHARE = 0.2;

  private final World world;
  private final Host<Client> host;
  private final ClientCore core;
  private final LateCopies lateCopies;
  private final NativeWorkers workers = new NativeWorkers(this);

  public Client(
      World world, Host<Client> host, Platform platform, List<String> seeds, long timeoutMillis) {
    this.world = world;
    this.host = host;
    lateCopies = new LateCopies(world, host);
    core = new ClientCore(platform.clock(), platform.random(), this::dial, seeds, timeoutMillis);
    if (world.chance(ROUTED_SHARE)) {
      world.count("client went through other nodes");
      core.limitLeaders(1);
    }
  }

  @Override
  public void tick() {
    core.tick();
  }

  @Override
  public void flush() {
    core.flush();
  }

  public ClientCore core() {
    return core;
  }

  /** Makes a call of the reference model. */
  public CompletableFuture<Answer> send(Call call, BooleanSupplier hadFault) {
    CompletableFuture<Answer> answer = NativeCalls.answerOf(call, workers.send(call), hadFault);
    if (call instanceof Call.Report report && report.action() == Call.Action.EXTEND) {
      when(
          answer,
          given -> {
            if (given instanceof Answer.Ok) {
              lateCopies.deliver(LeaseToken.parse(report.offer().token()));
            }
          });
    }
    return answer;
  }

  /** Runs the action after the wait, if this life lasts that long. */
  public void after(long millis, Runnable action) {
    world.afterMillis(
        millis,
        () ->
            host.execute(life -> {
              if (life.equals(this)) {
                action.run();
              }
            }));
  }

  /** Hears the result, or null for a failure, outside the future, which would swallow a throw. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public <T> void when(CompletableFuture<T> future, Consumer<@Nullable T> done) {
    future.whenComplete((result, _) -> after(0, () -> done.accept(result)));
  }

  private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
    Host<?> server = Objects.requireNonNull(world.host(Cluster.hostAt(address)));
    return lateCopies.watch(
        host.dial(server, listener::opened, listener::received, listener::closed), server);
  }
}
