package io.tidewater.simulator.load;

import io.tidewater.client.core.Demand;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Console;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.history.History;
import io.tidewater.simulator.history.Kind;
import io.tidewater.simulator.history.LimitAudit;
import io.tidewater.simulator.history.TenantAudit;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client processes of a run. */
public final class Load {
  private static final int FIRST_HOST = 101;
  private static final int PRODUCERS = 2;
  private static final String SCHEDULE = "pulse";

  private final World world;
  private final Cluster cluster;
  private final Scenario scenario;
  private final Console console;
  private final Mix mix;
  private final TenantAudit tenants;
  private final LimitAudit limits;
  private final List<TenantChanges> tenantChanges = new ArrayList<>();
  private final Scripts scripts;
  private final Workflows workflows;
  private final boolean stormy;
  private final List<Host<Client>> hosts = new ArrayList<>();
  private final List<Producer> producers = new ArrayList<>();
  private @Nullable Operator operator;
  private boolean active = true;

  public Load(World world, Cluster cluster, Scenario scenario) {
    this.world = world;
    this.cluster = cluster;
    this.scenario = scenario;
    console = new Console(world, cluster);
    mix = new Mix(world, cluster.audits().history(), scenario);
    tenants = new TenantAudit(cluster.audits().history(), queues());
    limits = new LimitAudit(cluster.audits().history(), tenants);
    scripts = new Scripts(world, cluster, scenario);
    workflows = new Workflows(world, cluster, scenario);
    stormy = scenario.weather().isStormy();
  }

  /** Sets each type's policy, with the backlog type paused. */
  public void setPolicies() {
    console.call(
        new ControlRequest.PutLimit(1, Kind.SHARED_LIMIT, new Limit(0, Kind.SHARED_CONCURRENCY)));
    for (Kind kind : Kind.values()) {
      for (String queue : kind == Kind.BEACON ? List.of(Mix.BEACONS) : queues()) {
        Policy policy = kind == Kind.BACKLOG ? paused(true).over(kind.policy()) : kind.policy();
        // Only policies from a backup may name one limit in several queues.
        console.call(
            new ControlRequest.ChangePolicy(
                1, new TypeName(queue, kind.name()), PolicyChange.restoring(policy)));
      }
    }
    for (String queue : List.of(Workflows.FINALS, Workflows.PARTS)) {
      console.call(
          new ControlRequest.ChangePolicy(
              1,
              new TypeName(queue, TypeName.ANY),
              new PolicyChange(Workflows.policy(), List.of())));
    }
    for (String queue : scenario.tenants() ? queues() : List.<String>of()) {
      limit(queue, TenantAudit.CAPPED, Policy.EMPTY.withConcurrency(TenantAudit.CONCURRENCY));
      limit(queue, TenantAudit.PACED, Policy.EMPTY.withRate((double) TenantAudit.RATE));
    }
    console.call(change(Mix.UNSERVED, Kind.PERISHABLE, Kind.PERISHABLE.policy()));
    for (String queue : mix.minorQueues()) {
      Mix.MINOR_KINDS.forEach(kind -> console.call(change(queue, kind, kind.policy())));
    }
  }

  private void limit(String queue, String tenant, Policy policy) {
    console.call(
        new ControlRequest.ChangePolicy(
            1, TypeName.ofTenant(queue, tenant), new PolicyChange(policy, List.of())));
  }

  public void start() {
    if (world.chance(0.5)) {
      startSchedule();
    }
    for (int i = 0; i < PRODUCERS; i++) {
      Producer producer = new Producer(world, cluster.audits().history(), mix, stormy);
      producers.add(producer);
      double rate = scenario.jobsPerSecond() / (double) PRODUCERS;
      addHost(client -> producer.begin(client, rate, () -> active));
    }
    List<String> someTypes = List.of(Kind.QUICK.name(), Kind.FLAKY.name(), Kind.BACKLOG.name());
    // With enough slots, a worker divides them among a wide queue's dispatchers.
    int slots = world.chance(0.5) ? 24 : 128;
    addHost(client -> {
      subscribe(client, Mix.STREAMED, List.of(), slots);
      mix.minorQueues().forEach(queue -> subscribe(client, queue, List.of(), 3));
    });
    addHost(client -> {
      subscribe(client, Mix.STREAMED, someTypes, 4);
      subscribe(client, Mix.BEACONS, List.of(), 8);
      new PollWorker(world, client, limits).poll();
    });
    addHost(scripts::begin);
    addHost(workflows::begin);
    addHost(client -> {
      operator = new Operator(world, cluster.audits().history(), client, mix, () -> active);
      operator.act();
      // Those of this host's last life, if it has crashed, are gone with it.
      tenantChanges.clear();
      for (String queue : scenario.tenants() ? queues() : List.<String>of()) {
        tenantChanges.add(new TenantChanges(world, client, tenants, queue, () -> active));
        tenantChanges.getLast().changeLater();
      }
    });
    world.afterMillis(
        world.random().nextLong(scenario.loadMillis() * 3 / 2),
        () -> queues().forEach(q -> console.send(change(q, Kind.BACKLOG, paused(false)), _ -> {})));
  }

  public List<Host<?>> hosts() {
    return List.copyOf(hosts);
  }

  /** Producers and the operator finish the calls that they have made. Workers go on. */
  public void stop() {
    active = false;
    scripts.stop();
    workflows.stop();
  }

  public boolean workflowsHaveEnded() {
    return workflows.hasEnded();
  }

  public String describeWorkflows() {
    return workflows.describe();
  }

  public void judgeScripts() {
    scripts.judge();
  }

  public boolean isQuiet() {
    return cluster.audits().history().unanswered() == 0
        && operator().isIdle()
        && scripts.isQuiet()
        && tenantChanges.stream().allMatch(TenantChanges::isOver);
  }

  /** Runs the world until the schedule is gone. */
  public void deleteSchedule() {
    console.call(new ControlRequest.PutSchedule(1, SCHEDULE, null));
  }

  private void startSchedule() {
    var job = new NewJob("", Mix.STREAMED, Kind.TICK.name(), 0, 0, Map.of(), new byte[] {1});
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, world.random().nextLong(100, 700), job);
    History history = cluster.audits().history();
    history.expect(SCHEDULE, schedule);
    var defined =
        (ControlReply.DefinitionsFound)
            console.call(new ControlRequest.PutSchedule(1, SCHEDULE, schedule));
    history.scheduleBegan(
        Objects.requireNonNull(defined.defined().definitions().schedules().get(SCHEDULE))
            .sinceMillis());
  }

  public void sendBeacon() {
    hosts.getFirst().execute(client -> producers.getFirst().enqueue(client, mix.beacon()));
  }

  /** Runs the world until every dead letter is listed. */
  public List<JobView> listDead() {
    return sweepAll(Operation.LIST_DEAD);
  }

  public void deleteDead() {
    sweepAll(Operation.DELETE_DEAD);
  }

  private List<JobView> sweepAll(Operation operation) {
    List<Optional<List<JobView>>> results = new ArrayList<>();
    hosts
        .getLast()
        .execute(_ ->
            operator()
                .sweep(
                    operation,
                    Operator.ofType(""),
                    jobs -> results.add(Optional.ofNullable(jobs))));
    Check.EVERY_CALL_ANSWERED.require(
        world.runUntil(() -> !results.isEmpty(), 60_000) && results.getFirst().isPresent(),
        () -> operation + " failed" + cluster.describe());
    return results.getFirst().orElseThrow();
  }

  private Operator operator() {
    return Objects.requireNonNull(operator);
  }

  /**
   * Whether a listing shows the two workers of the main queue, each once and idle. Runs the world.
   */
  public boolean listsIdleWorkers() {
    List<WorkerView> listed = new ArrayList<>();
    boolean[] done = {false};
    hosts
        .getLast()
        .execute(_ -> operator().listWorkers(Mix.STREAMED, null, listed, () -> done[0] = true));
    Check.EVERY_CALL_ANSWERED.require(world.runUntil(() -> done[0], 60_000), cluster::describe);
    return listed.size() == 2
        && listed.stream()
            .allMatch(worker -> worker.running() == 0 && worker.slots() == worker.id());
  }

  private void subscribe(Client client, String queue, List<String> types, int slots) {
    WorkerTag tag = queue.equals(Mix.STREAMED) ? new WorkerTag(slots, "", "", slots) : null;
    var _ = new StreamWorker(world, client, limits, new Demand(queue, types, slots, 0, false, tag));
  }

  private void addHost(Consumer<Client> role) {
    int index = hosts.size();
    long timeoutMillis = stormy && index < PRODUCERS && world.chance(0.3) ? 2_000 : 30_000;
    hosts.add(
        world.addHost(
            FIRST_HOST + index,
            platform -> {
              Client client =
                  new Client(world, hosts.get(index), platform, cluster.seeds(), timeoutMillis);
              client.after(0, () -> role.accept(client));
              return client;
            }));
    hosts.getLast().start();
  }

  private static List<String> queues() {
    return List.of(Mix.STREAMED, Mix.POLLED);
  }

  private static Policy paused(boolean paused) {
    return Policy.EMPTY.withPaused(paused);
  }

  private static ControlRequest change(String queue, Kind kind, Policy policy) {
    return new ControlRequest.ChangePolicy(
        1, new TypeName(queue, kind.name()), new PolicyChange(policy, List.of()));
  }
}
