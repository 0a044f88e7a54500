package io.tidewater.client;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlReply.Defined;
import io.tidewater.protocol.message.ControlReply.Done;
import io.tidewater.protocol.message.ControlReply.PolicyState;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * {@link Admin} without blocking; the methods are described there. Futures fail with a {@link
 * TidewaterException}.
 */
public final class AsyncAdmin {
  private final Engine engine;

  AsyncAdmin(Engine engine) {
    this.engine = engine;
  }

  public CompletableFuture<Optional<JobView>> lookUp(String id) {
    return lookUp(null, id);
  }

  public CompletableFuture<Optional<JobView>> lookUp(@Nullable String queue, String id) {
    Objects.requireNonNull(id, "id");
    return engine.call(
        core -> core.lookUp(queue, id).thenApply(job -> job.map(Compression::expand)));
  }

  public CompletableFuture<Optional<JobView>> cancel(String id) {
    return cancel(null, id);
  }

  public CompletableFuture<Optional<JobView>> cancel(@Nullable String queue, String id) {
    Objects.requireNonNull(id, "id");
    return engine.call(
        core -> core.cancel(queue, id).thenApply(job -> job.map(Compression::expand)));
  }

  public CompletableFuture<Sweep.Page> listDead(
      ShardRequest.Selection selection, int limit, @Nullable String cursor) {
    return step(ShardRequest.Operation.LIST_DEAD, selection, false, limit, cursor);
  }

  public CompletableFuture<Sweep.Page> listWaiting(
      ShardRequest.Selection selection, int limit, @Nullable String cursor) {
    return step(ShardRequest.Operation.LIST_WAITING, selection, false, limit, cursor);
  }

  /** One step of a bulk operation, for a caller that keeps the cursor. The first has none. */
  public CompletableFuture<Sweep.Page> step(
      ShardRequest.Operation operation,
      ShardRequest.Selection selection,
      boolean dryRun,
      int limit,
      @Nullable String cursor) {
    return engine.call(core ->
        core.sweep(new Sweep(operation, selection, dryRun), limit, cursor)
            .thenApply(AsyncAdmin::expand));
  }

  public BulkOperation bulk(ShardRequest.Operation operation, ShardRequest.Selection selection) {
    return new BulkOperation(engine, operation, selection);
  }

  public CompletableFuture<PolicyState> policy(String queue, String type) {
    TypeName name = new TypeName(queue, type);
    return ask(PolicyState.class, id -> new ControlRequest.GetPolicy(id, name));
  }

  public CompletableFuture<PolicyState> changePolicy(
      String queue, String type, PolicyChange change) {
    TypeName name = new TypeName(queue, type);
    String problem = change.check(name);
    return problem != null
        ? CompletableFuture.failedFuture(new TidewaterException.NotDone(Failure.INVALID, problem))
        : ask(PolicyState.class, id -> new ControlRequest.ChangePolicy(id, name, change));
  }

  public CompletableFuture<Map<TypeName, Policy>> policies() {
    return topology().thenApply(topology -> new TreeMap<>(topology.map().policies()));
  }

  /** Null deletes it. */
  public CompletableFuture<Defined> putLimit(String name, @Nullable Limit limit) {
    Objects.requireNonNull(name, "name");
    return ask(Defined.class, id -> new ControlRequest.PutLimit(id, name, limit));
  }

  /** Null deletes it. */
  public CompletableFuture<Defined> putSchedule(String name, @Nullable Schedule schedule) {
    Objects.requireNonNull(name, "name");
    String problem = schedule == null ? null : schedule.check();
    return problem != null
        ? CompletableFuture.failedFuture(new TidewaterException.NotDone(Failure.INVALID, problem))
        : ask(Defined.class, id -> new ControlRequest.PutSchedule(id, name, schedule));
  }

  /** The limits and schedules with this name, or all if it is empty. */
  public CompletableFuture<Defined> definitions(String name) {
    Objects.requireNonNull(name, "name");
    return ask(Defined.class, id -> new ControlRequest.GetDefinitions(id, name));
  }

  public CompletableFuture<Topology> topology() {
    return engine.call(ClientCore::refreshTopology);
  }

  /**
   * The map with no round trip. From the first call on, it follows changes within a second or so.
   */
  public CompletableFuture<Topology> cachedTopology() {
    return engine.call(core -> {
      core.watchTopology();
      return core.topology();
    });
  }

  public CompletableFuture<ControlReply.Stats> stats(boolean withTypes) {
    return ask(ControlReply.Stats.class, id -> new ControlRequest.GetStats(id, true, withTypes));
  }

  /**
   * With the types of one queue alone, which are then listed however many other queues there are.
   */
  public CompletableFuture<ControlReply.Stats> statsOf(String queue) {
    Objects.requireNonNull(queue, "queue");
    return ask(ControlReply.Stats.class, id -> new ControlRequest.GetStats(id, true, true, queue));
  }

  public CompletableFuture<WorkerView.Page> workers(
      String queue, int limit, @Nullable String cursor) {
    Objects.requireNonNull(queue, "queue");
    return engine.call(core -> core.workers(queue, limit, cursor));
  }

  public CompletableFuture<ControlReply.Nodes> nodes() {
    return ask(ControlReply.Nodes.class, ControlRequest.ListNodes::new);
  }

  public CompletableFuture<Done> setDuty(int node, ClusterMap.Duty duty) {
    return ask(Done.class, id -> new ControlRequest.SetDuty(id, node, duty));
  }

  public CompletableFuture<List<String>> objectionsToStopping(List<Integer> nodes) {
    List<Integer> copy = List.copyOf(nodes);
    return ask(ControlReply.StopVerdict.class, id -> new ControlRequest.OkToStop(id, copy))
        .thenApply(ControlReply.StopVerdict::objections);
  }

  public CompletableFuture<Done> acceptRisk(int shard) {
    return ask(Done.class, id -> new ControlRequest.AcceptRisk(id, shard));
  }

  public CompletableFuture<Done> raiseFormat(int formatVersion) {
    return ask(Done.class, id -> new ControlRequest.RaiseFormat(id, formatVersion));
  }

  public CompletableFuture<Done> init(int copies, int expectedNodes) {
    return ask(Done.class, id -> new ControlRequest.Init(id, copies, expectedNodes));
  }

  /** Sends any node the request that the function makes from a request ID. */
  public <R extends ControlReply> CompletableFuture<R> ask(
      Class<R> replyType, LongFunction<ControlRequest> request) {
    return engine.call(core -> core.control(request).thenApply(replyType::cast));
  }

  private static Sweep.Page expand(Sweep.Page page) {
    return new Sweep.Page(
        page.count(), page.jobs().stream().map(Compression::expand).toList(), page.cursor());
  }
}
