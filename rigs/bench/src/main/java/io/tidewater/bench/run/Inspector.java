package io.tidewater.bench.run;

import io.tidewater.bench.check.Ledger;
import io.tidewater.bench.check.Leftovers;
import io.tidewater.bench.check.Leftovers.Found;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Workload;
import io.tidewater.client.Admin;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.TypeName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The operator's view of a run's queue, through the public client. */
public final class Inspector implements AutoCloseable {
  private static final Duration CHECK_TIME = Duration.ofMinutes(30);
  private static final int PAGE_JOBS = 500;
  private static final int LOOK_UPS_AT_ONCE = 2_000;

  private final List<Tidewater> clients;
  private final List<Admin> admins;
  private final String queue;
  private final Map<Admin, Long> unfinishedOfOthers = new HashMap<>();

  public Inspector(Endpoint endpoint, String queue) {
    this.queue = queue;
    Duration timeout = Duration.ofMillis(endpoint.timeoutMillis());
    clients = endpoint.clients().stream().map(client -> client.timeout(timeout).connect()).toList();
    admins = clients.stream().map(Tidewater::admin).toList();
  }

  /** Tells the queue the only settings that a workload may tell it. */
  void configure(Workload workload) {
    Duration[] waits =
        workload.retrySeconds().stream().map(Inspector::duration).toArray(Duration[]::new);
    var policy = new PolicyEdit().lease(duration(workload.leaseSeconds())).retries(waits);
    if (workload.resultBytes() != null) {
      policy.keepFinished(duration(workload.deadlineSeconds()).plus(CHECK_TIME));
    }
    admins.forEach(admin -> admin.changePolicy(queue, TypeName.ANY, policy));
  }

  private static Duration duration(double seconds) {
    return Duration.ofMillis((long) Math.ceil(seconds * 1_000 - 1e-6));
  }

  /** The nodes before the run. */
  List<NodeStats> nodesAtRest() {
    List<NodeStats> nodes = new ArrayList<>();
    for (Admin admin : admins) {
      ClusterStats stats = admin.stats(false);
      unfinishedOfOthers.put(admin, stats.unfinished());
      nodes.addAll(stats.nodes());
    }
    return nodes;
  }

  /** The nodes that answer now; none if the cluster takes too long, as it may during a fault. */
  public List<NodeStats> nodes() throws InterruptedException {
    try {
      List<NodeStats> nodes = new ArrayList<>();
      for (var stats : admins.stream().map(admin -> admin.async().stats(false)).toList()) {
        nodes.addAll(stats.get(3, TimeUnit.SECONDS).nodes());
      }
      return nodes;
    } catch (ExecutionException | TimeoutException _) {
      return List.of();
    }
  }

  public int copies() {
    return admins.getFirst().topology().map().copies();
  }

  /** The node that hands out the queue's jobs, or the first of them. */
  public int dispatcher() {
    return admins.getFirst().topology().dispatchersOf(queue, 0).getFirst();
  }

  CompletableFuture<Boolean> isDrained() {
    return admins.stream()
        .map(this::isDrained)
        .reduce((some, more) -> some.thenCombine(more, Boolean::logicalAnd))
        .orElseThrow();
  }

  private CompletableFuture<Boolean> isDrained(Admin admin) {
    return admin
        .async()
        .stats(true)
        .thenApply(stats ->
            stats.shardsMissing().isEmpty()
                && stats.unfinished() <= unfinishedOfOthers.getOrDefault(admin, 0L)
                && stats.logTypes().stream()
                    .noneMatch(type -> type.name().queue().equals(queue) && type.unfinished() > 0))
        .exceptionally(_ -> false);
  }

  Leftovers leftovers(
      Ledger ledger,
      Payloads payloads,
      @Nullable Integer resultBytes,
      long startMillis,
      Duration lookUpTime) {
    Function<JobView, Found> read =
        view ->
            new Found(
                payloads.verify(view.job().id(), view.job().type(), view.job().payload()),
                view.attempts(),
                Math.min(Ticks.NEVER - 1, Ticks.ofSeconds((view.atMillis() - startMillis) / 1e3)));
    return new Leftovers() {
      private Duration spent = Duration.ZERO;

      @Override
      public boolean hasTimeLeft() {
        return spent.compareTo(lookUpTime) < 0;
      }

      @Override
      public List<Integer> withoutResult(List<Integer> completed) {
        return resultBytes == null
            ? List.of()
            : Inspector.this.withoutResult(
                completed, send -> ledger.idOf(send, payloads), resultBytes);
      }

      @Override
      public List<Found> deadLetters() {
        List<Found> found = new ArrayList<>();
        for (Admin admin : admins) {
          String cursor = null;
          do {
            var page = admin.listDead(Selections.queue(queue), PAGE_JOBS, cursor);
            page.jobs().stream().map(read).forEach(found::add);
            cursor = page.cursor();
          } while (cursor != null);
        }
        return found;
      }

      @Override
      public List<Found> waiting() {
        long began = System.nanoTime();
        List<Found> found = new ArrayList<>();
        for (Admin admin : admins) {
          String cursor = null;
          do {
            var page = admin.listWaiting(Selections.queue(queue), PAGE_JOBS, cursor);
            page.jobs().stream().map(read).forEach(found::add);
            cursor = page.cursor();
          } while (cursor != null
              && Duration.ofNanos(System.nanoTime() - began).compareTo(lookUpTime) < 0);
        }
        return found;
      }

      @Override
      public List<Found> unfinished(List<Integer> originals) {
        long began = System.nanoTime();
        List<Found> jobs =
            originals.stream()
                .map(original -> ledger.idOf(original, payloads))
                .flatMap(id -> admins.stream().map(admin -> admin.async().lookUp(queue, id)))
                .map(view -> view.thenApply(job -> job.filter(Inspector::isUnfinished).map(read)))
                .gather(Gatherers.windowFixed(LOOK_UPS_AT_ONCE))
                .flatMap(batch -> batch.stream().flatMap(found -> found.join().stream()))
                .toList();
        spent = spent.plusNanos(System.nanoTime() - began);
        return jobs;
      }
    };
  }

  /** A record may be missing only as far as the nodes say that they have dropped some. */
  private List<Integer> withoutResult(List<Integer> sends, IntFunction<String> ids, int bytes) {
    List<Integer> missing = new ArrayList<>();
    List<Integer> wrong = new ArrayList<>();
    for (List<Integer> batch :
        sends.stream().gather(Gatherers.windowFixed(LOOK_UPS_AT_ONCE)).toList()) {
      var asked =
          batch.stream()
              .map(send ->
                  admins.stream()
                      .map(admin -> admin.async().lookUp(queue, ids.apply(send)))
                      .toList())
              .toList();
      for (int i = 0; i < batch.size(); i++) {
        int send = batch.get(i);
        List<JobView> found = asked.get(i).stream().flatMap(view -> view.join().stream()).toList();
        JobView.End end = found.isEmpty() ? null : found.getFirst().end();
        if (end == null) {
          missing.add(send);
        } else if (!Arrays.equals(end.result(), Payloads.resultOf(ids.apply(send), bytes))) {
          wrong.add(send);
        }
      }
    }
    long dropped =
        admins.stream()
            .flatMap(admin -> admin.stats(false).nodes().stream())
            .mapToLong(node -> node.finished().dropped())
            .sum();
    if (missing.size() > dropped) {
      wrong.addAll(missing);
    }
    return wrong;
  }

  private static boolean isUnfinished(JobView view) {
    return view.state() != JobView.State.DEAD && view.end() == null;
  }

  void removeQueue() {
    for (Admin admin : admins) {
      admin.purge(Selections.queue(queue)).run();
      admin.deleteDead(Selections.queue(queue)).run();
      admin.deletePolicy(queue, TypeName.ANY);
    }
  }

  @Override
  public void close() {
    clients.forEach(Tidewater::close);
  }
}
