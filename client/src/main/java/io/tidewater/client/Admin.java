package io.tidewater.client;

import io.tidewater.client.core.Caller;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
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
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An operator's calls. Each blocks, and throws a {@link TidewaterException} if it fails. */
public final class Admin {
  private final Engine engine;
  private final AsyncAdmin async;

  Admin(Engine engine) {
    this(engine, new AsyncAdmin(engine));
  }

  private Admin(Engine engine, AsyncAdmin async) {
    this.engine = engine;
    this.async = async;
  }

  /** Its calls leave no audit lines of their own. */
  Admin forSteps() {
    return new Admin(engine, async.onBehalfOf(Caller.OF_STEPS));
  }

  public AsyncAdmin async() {
    return async;
  }

  /** Looks in every queue, and fails as {@code ambiguous} if several have a job with this ID. */
  public Optional<JobView> lookUp(String id) {
    return lookUp(null, id);
  }

  /**
   * The queue's unfinished job with this ID, or else its latest that is dead, or has finished under
   * {@code keep_finished_ms}. Null is any queue.
   */
  public Optional<JobView> lookUp(@Nullable String queue, String id) {
    return engine.await(() -> async.lookUp(queue, id));
  }

  /**
   * Likewise, but it waits for an unfinished job to finish or die. After the wait it gives the job
   * as it then is. One that finishes without {@code keep_finished_ms} gives nothing.
   */
  public Optional<JobView> lookUp(@Nullable String queue, String id, Duration wait) {
    return engine.await(() -> async.lookUp(queue, id, wait));
  }

  /** Likewise, for the job with this key, even if a later one has its ID. Null is any key. */
  public Optional<JobView> lookUp(
      @Nullable String queue, String id, @Nullable JobKey key, Duration wait) {
    return engine.await(() -> async.lookUp(queue, id, key, wait));
  }

  /** The final job of the batch with this handle, while that is unfinished or dead. */
  public Optional<JobView> lookUpBatch(String handle) {
    return engine.await(() -> async.lookUpBatch(handle));
  }

  /**
   * Gives an open batch its count, which takes only the right to produce. False if its final job is
   * gone, as it may be because an earlier try has worked.
   */
  public boolean closeBatch(String handle, int parts) {
    return engine.await(() -> async.closeBatch(handle, parts));
  }

  /** Fails as {@code ambiguous}, and removes nothing, if several queues have such a job. */
  public Optional<JobView> cancel(String id) {
    return cancel(null, id);
  }

  /**
   * Removes and returns the queue's unfinished job with this ID, which is then free. A handler that
   * has it runs on. Null is any queue.
   */
  public Optional<JobView> cancel(@Nullable String queue, String id) {
    return engine.await(() -> async.cancel(queue, id));
  }

  /**
   * Likewise, but only if the job has this key. Give it if the ID may be used again, so that a
   * repeat of this call spares the later job. Null is any key.
   */
  public Optional<JobView> cancel(@Nullable String queue, String id, @Nullable JobKey key) {
    return engine.await(() -> async.cancel(queue, id, key));
  }

  /**
   * A time that is later than every enqueue and death so far, by the cluster's clocks. An empty
   * queue stands for all.
   */
  public Instant bound(String queue) {
    return engine.await(() -> async.bound(queue));
  }

  /** A page of dead letters. Pass null at first, then each page's cursor until that is null. */
  public JobPage listDead(Selection selection, int limit, @Nullable String cursor) {
    return engine.await(() -> async.listDead(selection, limit, cursor));
  }

  /** Likewise, for the jobs that wait to run, delayed ones included. */
  public JobPage listWaiting(Selection selection, int limit, @Nullable String cursor) {
    return engine.await(() -> async.listWaiting(selection, limit, cursor));
  }

  /** Likewise, for those of them that have failed and wait for another attempt. */
  public JobPage listFailing(Selection selection, int limit, @Nullable String cursor) {
    return engine.await(() -> async.listFailing(selection, limit, cursor));
  }

  /** Makes dead letters new jobs at attempt 1, except those whose ID is in use. */
  public BulkOperation redrive(Selection selection) {
    return async.bulk(Operation.REDRIVE, selection);
  }

  public BulkOperation deleteDead(Selection selection) {
    return async.bulk(Operation.DELETE_DEAD, selection);
  }

  /** Removes unfinished jobs. */
  public BulkOperation purge(Selection selection) {
    return async.bulk(Operation.PURGE, selection);
  }

  /** Ends the wait of jobs in backoff. */
  public BulkOperation retryNow(Selection selection) {
    return async.bulk(Operation.RETRY_NOW, selection);
  }

  /** What is set under this name and what is in force. Type {@code *} is the queue's default. */
  public PolicyState policy(String queue, String type) {
    return engine.await(() -> async.policy(queue, type));
  }

  public PolicyState changePolicy(String queue, String type, PolicyEdit edit) {
    return changePolicy(queue, type, edit.toChange());
  }

  public PolicyState changePolicy(String queue, String type, PolicyChange change) {
    return engine.await(() -> async.changePolicy(queue, type, change));
  }

  public PolicyState deletePolicy(String queue, String type) {
    return changePolicy(queue, type, PolicyChange.DELETE);
  }

  /** Every policy that is set, in order of name. */
  public Map<TypeName, Policy> policies() {
    return engine.await(async::policies);
  }

  void restorePolicy(TypeName name, PolicyChange change) {
    engine.await(() -> async.changePolicy(name, change));
  }

  /** The tenants with most jobs waiting, or failing, largest first. It takes under a second. */
  public List<TenantCount> topTenants(TenantQuery query) {
    return engine.await(() -> async.topTenants(query));
  }

  /** A tenant's pause, rate and concurrency. Those that are not set are null. */
  public Policy tenant(String queue, String tenant) {
    return engine.await(() -> async.tenant(queue, tenant));
  }

  /**
   * Pauses or resumes a tenant's jobs of all the queue's types, or changes their rate or their
   * concurrency across the cluster. The edit may set nothing else.
   */
  public Policy changeTenant(String queue, String tenant, PolicyEdit edit) {
    return engine.await(() -> async.changeTenant(queue, tenant, edit.toChange()));
  }

  /** Lifts a tenant's pause and limits. */
  public void deleteTenant(String queue, String tenant) {
    engine.await(() -> async.changeTenant(queue, tenant, PolicyChange.DELETE));
  }

  /** The tenants of a queue, or with an empty name of all, that are paused or have a limit. */
  public Map<TypeName, Policy> limitedTenants(String queue) {
    return engine.await(() -> async.limitedTenants(queue));
  }

  /** Defines or replaces a limit that policies can then name. */
  public void putLimit(String name, Limit limit) {
    engine.await(() -> async.putLimit(name, Objects.requireNonNull(limit, "limit")));
  }

  /** Refused while a policy names it. */
  public void deleteLimit(String name) {
    engine.await(() -> async.deleteLimit(name));
  }

  /** The shared limits, in order of name. */
  public Map<String, Limit> limits() {
    return new TreeMap<>(engine.await(() -> async.definitions("")).definitions().limits());
  }

  /** Defines or replaces a schedule, which {@link Schedules} makes, and returns its next tick. */
  public Instant putSchedule(String name, Schedule schedule) {
    Objects.requireNonNull(schedule, "schedule");
    var defined = engine.await(() -> async.putSchedule(name, schedule));
    return Instant.ofEpochMilli(defined.nextTickMillis().getOrDefault(name, Long.MAX_VALUE));
  }

  /** The jobs that it has made stay. */
  public void deleteSchedule(String name) {
    engine.await(() -> async.deleteSchedule(name));
  }

  /** The schedules, in order of name. */
  public Map<String, Schedule> schedules() {
    Map<String, Schedule> all = new TreeMap<>();
    engine
        .await(() -> async.definitions(""))
        .definitions()
        .schedules()
        .forEach((name, each) -> all.put(name, each.schedule()));
    return all;
  }

  /** Writes and restores backups. */
  public Backups backups() {
    return new Backups(engine, this);
  }

  /** For a standby cluster. */
  public Mirror mirror() {
    return new Mirror(this);
  }

  /** The members and shards, as a node has them now. */
  public Topology topology() {
    return engine.await(async::topology);
  }

  /** Likewise, but with every change that has been confirmed. It needs the control group. */
  public Topology presentTopology() {
    return engine.await(async::presentTopology);
  }

  /** The cluster's figures. The sums lack the shards in {@code shardsMissing}. */
  public ClusterStats stats(boolean withTypes) {
    return engine.await(() -> async.stats(withTypes));
  }

  /** Likewise, with the types of one queue alone. */
  public ClusterStats statsOf(String queue) {
    return engine.await(() -> async.statsOf(queue));
  }

  /** A page of a queue's workers, or of all if its name is empty. The first has no cursor. */
  public WorkerView.Page workers(String queue, int limit, @Nullable String cursor) {
    return engine.await(() -> async.workers(queue, limit, cursor));
  }

  public NodeList nodes() {
    return engine.await(async::nodes);
  }

  /** Starts to drain or remove a node, or calls that off. {@link #nodes} shows the progress. */
  public void setDuty(int node, ClusterMap.Duty duty) {
    engine.await(() -> async.setDuty(node, duty));
  }

  /** Why these nodes should not stop together; empty if they safely can. */
  public List<String> objectionsToStopping(List<Integer> nodes) {
    return engine.await(() -> async.objectionsToStopping(nodes));
  }

  /** Lets a shard stop waiting for a replica, at the risk of losing what only that one has. */
  public void acceptRisk(int shard) {
    engine.await(() -> async.acceptRisk(shard));
  }

  /**
   * Sets cluster time to the machines' clocks, after those were stepped. A move forward is refused
   * as {@code waits_end_early}. A move back is refused as {@code jobs_unfinished} while any job is
   * due or running, and otherwise closes the cluster for a few seconds.
   */
  public void acceptClocks() {
    ClockStep.take(engine, this, /* endsWaitsEarly= */ false);
  }

  /**
   * As {@link #acceptClocks}, but it also moves forward. Every delay, retry, lease, expiry and
   * retention that is under way then ends sooner by as much.
   */
  public void acceptClocksEndingWaitsEarly() {
    ClockStep.take(engine, this, /* endsWaitsEarly= */ true);
  }

  /** Keeps the cluster's format from raising itself, so that an upgrade can be rolled back. */
  public void holdFormat() {
    engine.await(async::holdFormat);
  }

  /** Moves the cluster to a newer format and ends a hold. Older programs then cannot join it. */
  public void raiseFormat(int formatVersion) {
    engine.await(() -> async.raiseFormat(formatVersion));
  }

  /**
   * Founds a cluster and returns its ID. Make the client with {@link Tidewater.Builder#build},
   * since there is no cluster to connect to yet.
   *
   * @param expectedNodes how many log nodes to wait for, if that is more than {@code copies}
   */
  public long init(int copies, int expectedNodes) {
    return engine.await(() -> async.init(copies, expectedNodes));
  }
}
