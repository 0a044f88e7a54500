package io.tidewater.client;

import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Sweep;
import io.tidewater.client.core.SweepStart;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.History;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NodeList;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.PolicyState;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.access.Actions;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlReply.Done;
import io.tidewater.protocol.message.ControlRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * {@link Admin} without blocking; the methods are described there. Futures fail with a {@link
 * TidewaterException}.
 */
public final class AsyncAdmin {
  private final Engine engine;
  private final Caller caller;

  AsyncAdmin(Engine engine) {
    this(engine, Caller.PATIENT);
  }

  private AsyncAdmin(Engine engine, Caller caller) {
    this.engine = engine;
    this.caller = caller;
  }

  /** For Tidewater's own gateway: one that sends changes only while this caller waits. */
  public AsyncAdmin onBehalfOf(Caller other) {
    return new AsyncAdmin(engine, other);
  }

  public CompletableFuture<Optional<JobView>> lookUp(String id) {
    return lookUp(null, id);
  }

  public CompletableFuture<Optional<JobView>> lookUp(@Nullable String queue, String id) {
    Objects.requireNonNull(id, "id");
    return engine.call(
        core -> core.lookUp(queue, id).thenApply(job -> job.map(Compression::expand)));
  }

  public CompletableFuture<Optional<JobView>> lookUp(
      @Nullable String queue, String id, Duration wait) {
    return lookUp(queue, id, null, wait);
  }

  public CompletableFuture<Optional<JobView>> lookUp(
      @Nullable String queue, String id, @Nullable JobKey key, Duration wait) {
    Objects.requireNonNull(id, "id");
    long millis = wait.toMillis();
    return engine.call(core ->
        core.lookUp(queue, id, key, millis, caller).thenApply(job -> job.map(Compression::expand)));
  }

  public CompletableFuture<Optional<JobView>> lookUpBatch(String handle) {
    BatchHandle batch = BatchWriter.parse(handle);
    return engine.call(core -> core.lookUp(batch).thenApply(job -> job.map(Compression::expand)));
  }

  public CompletableFuture<Boolean> closeBatch(String handle, int parts) {
    BatchHandle batch = BatchWriter.parse(handle);
    return engine.call(core -> core.closeBatch(batch, parts));
  }

  public CompletableFuture<Optional<JobView>> cancel(String id) {
    return cancel(null, id);
  }

  public CompletableFuture<Optional<JobView>> cancel(@Nullable String queue, String id) {
    return cancel(queue, id, null);
  }

  public CompletableFuture<Optional<JobView>> cancel(
      @Nullable String queue, String id, @Nullable JobKey key) {
    Objects.requireNonNull(id, "id");
    CompletableFuture<Optional<JobView>> cancelled =
        engine.call(core ->
            core.cancel(queue, id, key, caller).thenApply(job -> job.map(Compression::expand)));
    return new Auditing(engine, caller)
        .after(Actions.ofCancel(queue, id), cancelled, job -> job.isPresent() ? 1 : 0);
  }

  public CompletableFuture<JobPage> listDead(
      Selection selection, int limit, @Nullable String cursor) {
    return step(Operation.LIST_DEAD, selection, false, limit, cursor);
  }

  public CompletableFuture<JobPage> listWaiting(
      Selection selection, int limit, @Nullable String cursor) {
    return step(Operation.LIST_WAITING, selection, false, limit, cursor);
  }

  public CompletableFuture<JobPage> listFailing(
      Selection selection, int limit, @Nullable String cursor) {
    return step(Operation.LIST_FAILING, selection, false, limit, cursor);
  }

  /** One step of a bulk operation, for a caller that keeps the cursor. The first has none. */
  public CompletableFuture<JobPage> step(
      Operation operation,
      Selection selection,
      boolean dryRun,
      int limit,
      @Nullable String cursor) {
    Sweep sweep = new Sweep(operation, selection, dryRun, caller);
    CompletableFuture<JobPage> page =
        engine.call(core -> core.sweep(sweep, limit, cursor).thenApply(AsyncAdmin::expand));
    return operation.lists() || dryRun
        ? page
        : new Auditing(engine, caller)
            .after(Actions.of(operation, selection), page, JobPage::count);
  }

  public CompletableFuture<Instant> bound(String queue) {
    Objects.requireNonNull(queue, "queue");
    return engine.call(core -> core.bound(queue).thenApply(Instant::ofEpochMilli));
  }

  /** For a gateway: a {@link #bound}, from the shards that answer. */
  public CompletableFuture<SweepStart> sweepStart(String queue) {
    return engine.call(core -> core.sweepStart(queue));
  }

  public BulkOperation bulk(Operation operation, Selection selection) {
    return new BulkOperation(engine, operation, selection, caller);
  }

  public CompletableFuture<PolicyState> policy(String queue, String type) {
    TypeName name = new TypeName(queue, type);
    return ask(ControlReply.PolicyFound.class, id -> new ControlRequest.GetPolicy(id, name))
        .thenApply(ControlReply.PolicyFound::state);
  }

  public CompletableFuture<PolicyState> changePolicy(
      String queue, String type, PolicyChange change) {
    TypeName name = new TypeName(queue, type);
    PolicyChange exact = change.forNameInUse();
    return change.check(name) != null && exact.check(name) == null
        ? isInUse(name).thenCompose(used -> changePolicy(name, used ? exact : change))
        : changePolicy(name, change);
  }

  /** Nothing keeps a job from having a name that looks like a pattern. */
  private CompletableFuture<Boolean> isInUse(TypeName name) {
    return statsOf(name.queue())
        .thenCombine(
            topology(),
            (stats, now) ->
                now.map().policies().containsKey(name)
                    || stats.logTypes().stream()
                        .anyMatch(row ->
                            name.equals(row.name()) || name.equals(row.name().wholeQueue())));
  }

  CompletableFuture<PolicyState> changePolicy(TypeName name, PolicyChange change) {
    String problem = change.check(name);
    return problem != null
        ? CompletableFuture.failedFuture(new TidewaterException.NotDone(Failure.INVALID, problem))
        : edit(
                ControlReply.PolicyFound.class,
                id -> new ControlRequest.ChangePolicy(id, name, change))
            .thenApply(ControlReply.PolicyFound::state);
  }

  public CompletableFuture<Map<TypeName, Policy>> policies() {
    return presentTopology().thenApply(topology -> topology.map().typePolicies());
  }

  public CompletableFuture<Policy> tenant(String queue, String tenant) {
    TypeName name = TypeName.ofTenant(queue, Objects.requireNonNull(tenant, "tenant"));
    return ask(ControlReply.PolicyFound.class, id -> new ControlRequest.GetPolicy(id, name))
        .thenApply(found -> found.state().own());
  }

  public CompletableFuture<Policy> changeTenant(String queue, String tenant, PolicyChange change) {
    TypeName name = TypeName.ofTenant(queue, Objects.requireNonNull(tenant, "tenant"));
    PolicyChange own = change.clearingFalsePause();
    PolicyChange exact = own.forNameInUse();
    CompletableFuture<Boolean> isExact =
        own.check(name) != null && exact.check(name) == null
            ? isInUse(name.wholeQueue())
            : CompletableFuture.completedFuture(false);
    return isExact
        .thenCompose(used -> changePolicy(name, used ? exact : own))
        .thenApply(PolicyState::own);
  }

  public CompletableFuture<Map<TypeName, Policy>> limitedTenants(String queue) {
    return presentTopology().thenApply(topology -> topology.map().tenantPolicies(queue));
  }

  public CompletableFuture<List<TenantCount>> topTenants(TenantQuery query) {
    String problem = query.check();
    return problem != null
        ? CompletableFuture.failedFuture(new TidewaterException.NotDone(Failure.INVALID, problem))
        : engine.call(core -> core.topTenants(query));
  }

  /** Null deletes it. */
  public CompletableFuture<Defined> putLimit(String name, @Nullable Limit limit) {
    Objects.requireNonNull(name, "name");
    if (limit == null) {
      return deleteLimit(name).thenCompose(existed -> definitions(name));
    }
    return edit(
            ControlReply.DefinitionsFound.class, id -> new ControlRequest.PutLimit(id, name, limit))
        .thenApply(ControlReply.DefinitionsFound::defined);
  }

  /** Null deletes it. */
  public CompletableFuture<Defined> putSchedule(String name, @Nullable Schedule schedule) {
    Objects.requireNonNull(name, "name");
    if (schedule == null) {
      return deleteSchedule(name).thenCompose(existed -> definitions(name));
    }
    String problem = schedule.check();
    return problem != null
        ? CompletableFuture.failedFuture(new TidewaterException.NotDone(Failure.INVALID, problem))
        : edit(
                ControlReply.DefinitionsFound.class,
                id -> new ControlRequest.PutSchedule(id, name, schedule))
            .thenApply(ControlReply.DefinitionsFound::defined);
  }

  /** Gives whether it existed. */
  public CompletableFuture<Boolean> deleteLimit(String name) {
    return delete(name, Definitions::limits, id -> new ControlRequest.PutLimit(id, name, null));
  }

  /** Gives whether it existed. */
  public CompletableFuture<Boolean> deleteSchedule(String name) {
    return delete(
        name, Definitions::schedules, id -> new ControlRequest.PutSchedule(id, name, null));
  }

  /** It reads first, as the reply to a resend cannot tell what the first try found. */
  private CompletableFuture<Boolean> delete(
      String name,
      Function<Definitions, Map<String, ?>> kind,
      LongFunction<ControlRequest> request) {
    CompletableFuture<Boolean> existed =
        definitions(name)
            .thenCompose(before ->
                engine
                    .call(core -> core.control(request, caller))
                    .thenApply(reply -> kind.apply(before.definitions()).containsKey(name)));
    String action = Objects.requireNonNull(Actions.ofEdit(request.apply(0)));
    return new Auditing(engine, caller).after(action, existed, found -> found ? 1 : 0);
  }

  /** The limits and schedules with this name, or all if it is empty. */
  public CompletableFuture<Defined> definitions(String name) {
    Objects.requireNonNull(name, "name");
    return ask(
            ControlReply.DefinitionsFound.class, id -> new ControlRequest.GetDefinitions(id, name))
        .thenApply(ControlReply.DefinitionsFound::defined);
  }

  public CompletableFuture<Topology> topology() {
    return engine.call(ClientCore::refreshTopology);
  }

  public CompletableFuture<Topology> presentTopology() {
    return engine.call(ClientCore::presentTopology);
  }

  CompletableFuture<Long> recordUses(Map<String, Long> usedAtMillis) {
    return change(id -> new ControlRequest.RecordUses(id, usedAtMillis));
  }

  CompletableFuture<Long> recordRestore(String backup) {
    return change(id -> new ControlRequest.RecordRestore(id, backup));
  }

  CompletableFuture<Long> markLettersFrom(long millis) {
    return change(id -> new ControlRequest.MarkLettersFrom(id, millis));
  }

  /**
   * The map with no round trip. From the first call on, it follows changes within a second or so.
   * On the client's I/O thread it comes at once, so that a caller holds no jobs while it waits.
   */
  public CompletableFuture<Topology> cachedTopology() {
    Topology known = engine.isOwnThread() ? engine.core().watchedTopology() : null;
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    return engine.call(core -> {
      core.watchTopology();
      return core.connected();
    });
  }

  public CompletableFuture<ClusterStats> stats(boolean withTypes) {
    return ask(ControlReply.Stats.class, id -> new ControlRequest.GetStats(id, true, withTypes))
        .thenApply(ControlReply.Stats::stats);
  }

  /**
   * With the types of one queue alone, which are then listed however many other queues there are.
   */
  public CompletableFuture<ClusterStats> statsOf(String queue) {
    Objects.requireNonNull(queue, "queue");
    return ask(ControlReply.Stats.class, id -> new ControlRequest.GetStats(id, true, true, queue))
        .thenApply(ControlReply.Stats::stats);
  }

  /** The cluster's last hours, or with a time other than 0 what has been added since then. */
  public CompletableFuture<History> history(long afterMillis) {
    return ask(ControlReply.Past.class, id -> new ControlRequest.GetHistory(id, afterMillis))
        .thenApply(ControlReply.Past::history);
  }

  public CompletableFuture<WorkerView.Page> workers(
      String queue, int limit, @Nullable String cursor) {
    Objects.requireNonNull(queue, "queue");
    return engine.call(core -> core.workers(queue, limit, cursor));
  }

  public CompletableFuture<NodeList> nodes() {
    return ask(ControlReply.Nodes.class, ControlRequest.ListNodes::new)
        .thenApply(ControlReply.Nodes::list);
  }

  public CompletableFuture<Long> setDuty(int node, ClusterMap.Duty duty) {
    return change(id -> new ControlRequest.SetDuty(id, node, duty));
  }

  public CompletableFuture<List<String>> objectionsToStopping(List<Integer> nodes) {
    List<Integer> copy = List.copyOf(nodes);
    return ask(ControlReply.StopVerdict.class, id -> new ControlRequest.OkToStop(id, copy))
        .thenApply(ControlReply.StopVerdict::objections);
  }

  public CompletableFuture<Long> acceptRisk(int shard) {
    return change(id -> new ControlRequest.AcceptRisk(id, shard));
  }

  CompletableFuture<Long> stepClocks(boolean endsWaitsEarly) {
    return change(id -> new ControlRequest.AcceptClocks(id, endsWaitsEarly));
  }

  /** It never moves back. */
  CompletableFuture<Long> moveTimeUpTo(long millis) {
    return change(id -> new ControlRequest.AcceptClocks(id, /* endsWaitsEarly= */ true, millis));
  }

  public CompletableFuture<PolicyState> holdFormat() {
    var change = new PolicyChange(FormatWait.HOLD_POLICY, List.of());
    return changePolicy(FormatWait.HOLD.queue(), FormatWait.HOLD.type(), change);
  }

  public CompletableFuture<Long> raiseFormat(int formatVersion) {
    return change(id -> new ControlRequest.RaiseFormat(id, formatVersion));
  }

  public CompletableFuture<Long> init(int copies, int expectedNodes) {
    return change(id -> new ControlRequest.Init(id, copies, expectedNodes));
  }

  /** Gives the cluster's ID. */
  private CompletableFuture<Long> change(LongFunction<ControlRequest> request) {
    return edit(Done.class, request).thenApply(Done::clusterId);
  }

  /** Sends any node the request that the function makes from a request ID. */
  private <R extends ControlReply> CompletableFuture<R> ask(
      Class<R> replyType, LongFunction<ControlRequest> request) {
    return engine.call(core -> core.control(request).thenApply(replyType::cast));
  }

  private <R extends ControlReply> CompletableFuture<R> edit(
      Class<R> replyType, LongFunction<ControlRequest> request) {
    CompletableFuture<R> edited =
        engine.call(core -> core.control(request, caller).thenApply(replyType::cast));
    String action = Actions.ofEdit(request.apply(0));
    return action == null ? edited : new Auditing(engine, caller).after(action, edited, reply -> 1);
  }

  private static JobPage expand(JobPage page) {
    return new JobPage(
        page.count(), page.jobs().stream().map(Compression::expand).toList(), page.cursor());
  }
}
