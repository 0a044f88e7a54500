package io.tidewater.gateway.metrics;

import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The causes of waiting that one node reports: its dispatcher's. Those that no dispatcher knows
 * show only in the whole cluster's figures, so the node that leads the control group adds them.
 */
final class Causes {
  /** A scrape must outlast a cluster that does not answer. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** One type that waits. */
  record Held(String queue, String cause) {}

  private final Executor heavyWork;
  private volatile List<Held> inferred = List.of();
  private CompletableFuture<?> inquiry = CompletableFuture.completedFuture(true);

  Causes(Executor heavyWork) {
    this.heavyWork = heavyWork;
  }

  CompletableFuture<List<Held>> of(ClusterStats own, Cluster cluster) {
    List<Held> known =
        explained(own)
            .map(type -> new Held(type.name().queue(), JobForms.wordFor(type.cause())))
            .toList();
    if (!leadsControl(own)) {
      inferred = List.of();
      return CompletableFuture.completedFuture(known);
    }
    return inquire(cluster)
        .copy()
        .orTimeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .handle((_, _) -> Stream.concat(known.stream(), inferred.stream()).toList());
  }

  private synchronized CompletableFuture<?> inquire(Cluster cluster) {
    if (inquiry.isDone()) {
      inquiry =
          cluster
              .admin()
              .stats(true)
              .thenCombineAsync(cluster.admin().cachedTopology(), Causes::infer, heavyWork)
              .exceptionally(_ -> List.of())
              .thenAccept(types -> inferred = types);
    }
    return inquiry;
  }

  private static List<Held> infer(ClusterStats whole, Topology topology) {
    Set<TypeName> known = explained(whole).map(DispatchType::name).collect(Collectors.toSet());
    return TypeSummary.of(whole, topology).stream()
        .filter(type -> type.waiting() > 0 && !known.contains(type.name()))
        .map(type -> new Held(type.name().queue(), type.causeWord()))
        .filter(type -> !type.cause().equals(JobForms.wordFor(Cause.NONE)))
        .toList();
  }

  private static Stream<DispatchType> explained(ClusterStats stats) {
    return stats.dispatchTypes().stream().filter(type -> type.cause() != Cause.NONE);
  }

  private static boolean leadsControl(ClusterStats own) {
    return own.nodes().stream()
        .flatMap(node -> node.replicas().stream())
        .anyMatch(replica -> replica.shard() == 0 && replica.leading());
  }
}
