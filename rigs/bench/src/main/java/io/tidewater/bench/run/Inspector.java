package io.tidewater.bench.run;

import io.tidewater.bench.check.Leftovers;
import io.tidewater.bench.check.Leftovers.Found;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.client.Admin;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply.Stats;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** The operator's view of a run's queue, through the public client. */
public final class Inspector implements AutoCloseable {
  private static final int PAGE_JOBS = 500;
  private static final int LOOK_UPS_AT_ONCE = 2_000;

  private final Tidewater client;
  private final Admin admin;
  private final String queue;
  private long unfinishedOfOthers;

  public Inspector(Endpoint endpoint, String queue) {
    this.queue = queue;
    client = endpoint.client().timeout(Duration.ofMillis(endpoint.timeoutMillis())).connect();
    admin = client.admin();
  }

  /** Tells the queue the only two settings that a workload may tell it. */
  void configure(double leaseSeconds, List<Double> retrySeconds) {
    Duration[] waits = retrySeconds.stream().map(Inspector::duration).toArray(Duration[]::new);
    admin.changePolicy(
        queue, TypeName.ANY, new PolicyEdit().lease(duration(leaseSeconds)).retries(waits));
  }

  private static Duration duration(double seconds) {
    return Duration.ofMillis((long) Math.ceil(seconds * 1_000 - 1e-6));
  }

  /** The nodes before the run. */
  List<NodeStats> nodesAtRest() {
    Stats stats = admin.stats(false);
    unfinishedOfOthers = stats.unfinished();
    return stats.nodes();
  }

  /** The nodes that answer now; none if the cluster takes too long, as it may during a fault. */
  public List<NodeStats> nodes() throws InterruptedException {
    try {
      return admin.async().stats(false).get(3, TimeUnit.SECONDS).nodes();
    } catch (ExecutionException | TimeoutException _) {
      return List.of();
    }
  }

  public int copies() {
    return admin.topology().map().copies();
  }

  /** The node that hands out the queue's jobs, or the first of them. */
  public int dispatcher() {
    return admin.topology().dispatchersOf(queue, 0).getFirst();
  }

  CompletableFuture<Boolean> isDrained() {
    return admin
        .async()
        .stats(true)
        .thenApply(stats ->
            stats.shardsMissing().isEmpty()
                && stats.unfinished() <= unfinishedOfOthers
                && stats.logTypes().stream()
                    .noneMatch(type -> type.name().queue().equals(queue) && type.unfinished() > 0))
        .exceptionally(_ -> false);
  }

  Leftovers leftovers(Payloads payloads, long startMillis) {
    Function<JobView, Found> read =
        view ->
            new Found(
                payloads.verify(view.job().id(), view.job().type(), view.job().payload()),
                view.attempts(),
                Math.min(Ticks.NEVER - 1, Ticks.ofSeconds((view.atMillis() - startMillis) / 1e3)));
    return new Leftovers() {
      @Override
      public List<Found> deadLetters() {
        List<Found> found = new ArrayList<>();
        String cursor = null;
        do {
          var page = admin.listDead(Selections.queue(queue), PAGE_JOBS, cursor);
          page.jobs().stream().map(read).forEach(found::add);
          cursor = page.cursor();
        } while (cursor != null);
        return found;
      }

      @Override
      public List<Found> unfinished(List<Integer> originals) {
        return originals.stream()
            .map(id -> admin.async().lookUp(payloads.id(id)))
            .map(view -> view.thenApply(job -> job.filter(Inspector::isUnfinished).map(read)))
            .gather(java.util.stream.Gatherers.windowFixed(LOOK_UPS_AT_ONCE))
            .flatMap(batch -> batch.stream().flatMap(found -> found.join().stream()))
            .toList();
      }
    };
  }

  private static boolean isUnfinished(JobView view) {
    return view.state() != JobView.State.DEAD && view.state() != JobView.State.REMEMBERED;
  }

  void removeQueue() {
    admin.purge(Selections.queue(queue)).run();
    admin.deleteDead(Selections.queue(queue)).run();
    admin.deletePolicy(queue, TypeName.ANY);
  }

  @Override
  public void close() {
    client.close();
  }
}
