package io.tidewater.gateway.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.HttpTraffic;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.access.Token;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Answers a scrape with this node's share, so that sums over nodes describe the cluster. */
public final class Metrics {
  private final Supplier<CompletableFuture<ClusterStats>> localStats;
  private final DoubleSupplier certificateExpiry;
  private final Executor heavyWork;
  private final HttpTraffic traffic;
  private final Causes causes;
  private final QueueLabels labels = new QueueLabels();
  private final QueueCounters counters = new QueueCounters();

  public Metrics(
      Supplier<CompletableFuture<ClusterStats>> localStats,
      DoubleSupplier certificateExpiry,
      HttpTraffic traffic,
      Executor heavyWork) {
    this.localStats = localStats;
    this.certificateExpiry = certificateExpiry;
    this.traffic = traffic;
    this.heavyWork = heavyWork;
    causes = new Causes(heavyWork);
  }

  public CompletableFuture<Response> scrape(Cluster cluster) {
    Token token = cluster.token();
    if (token != null && !token.allowsAnything(Token.EVERY_QUEUE)) {
      throw new HttpError(
          403, "forbidden", "metrics name every queue, so the token needs a right on *");
    }
    Future<Topology> topology = cluster.admin().cachedTopology();
    return localStats
        .get()
        .thenComposeAsync(
            stats ->
                causes
                    .of(stats, cluster)
                    .thenApplyAsync(held -> textOf(stats, held, topology), heavyWork),
            heavyWork)
        .thenApply(text -> Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, text));
  }

  private synchronized byte[] textOf(
      ClusterStats stats, List<Causes.Held> held, Future<Topology> topology) {
    Families families = new Families();
    stats.nodes().forEach(node -> addNode(families, node));
    // A scrape does not wait for a cluster.
    if (topology.state() == Future.State.SUCCESS) {
      families.gauge(
          "tidewater_cluster_nodes",
          "The cluster's nodes, up or down",
          topology.resultNow().map().members().size());
      families.gauge(
          "tidewater_cluster_shards",
          "The cluster's shards, with or without a leader",
          topology.resultNow().map().shards().size());
    }
    List<TypeSummary> types = TypeSummary.of(stats);
    labels.choose(types, held, counters.activeAmong(types));
    counters.addTo(families, types, labels::labelOf);
    new BacklogGauges(stats.timeMillis()).addTo(families, types, held, labels::labelOf);
    families.gauge(
        "tidewater_counts_lag",
        "1 while the counts of a shard led here may be out of date",
        stats.countsLag() == null ? 0 : 1);
    families.gauge(
        "tidewater_certificate_expiry_timestamp_seconds",
        "When the TLS certificate in use, or its authority, runs out",
        Map.of(Labels.EMPTY, certificateExpiry.getAsDouble()));
    families.gauge("tidewater_http_connections", "Open HTTP connections", traffic.connections());
    families.gauge(
        "tidewater_http_buffered_bytes",
        "HTTP bodies and replies held in memory",
        traffic.bufferedBytes());
    families.counter(
        "tidewater_http_replies", "HTTP and SQS replies", "status", traffic.repliesByStatus());
    LogLines log = LogLines.OF_PROCESS;
    families.gauge("tidewater_log_lines_waiting", "Log lines yet to be read", log.waiting.sum());
    families.counter(
        "tidewater_log_lines_dropped",
        "Log lines that were not read in time",
        "kind",
        new TreeMap<>(Map.of("audit", log.droppedAudit.sum(), "other", log.droppedOther.sum())));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(families.snapshots()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private static void addNode(Families families, NodeStats node) {
    families.gauge(
        "tidewater_ready", "1 if this node has caught up and is serving", node.ready() ? 1 : 0);
    families.gauge("tidewater_dispatch_bytes", "Dispatch memory in use", node.dispatchBytes());
    families.gauge(
        "tidewater_dispatch_limit_bytes",
        "The bound on dispatch memory",
        node.dispatchLimitBytes());
    families.gauge("tidewater_disk_bytes", "The size of the data directory", node.diskBytes());
    families.gauge(
        "tidewater_disk_quota_bytes", "The data directory's quota", node.diskQuotaBytes());
    NodeStats.Times times = node.times();
    if (times != null) {
      families.histogram(
          "tidewater_enqueue_seconds",
          "From a job's arrival at its leader until its answer",
          times.enqueues());
      families.histogram(
          "tidewater_wait_seconds",
          "From a job's falling due until its lease",
          times.leases().waits());
      families.histogram(
          "tidewater_run_seconds",
          "From a lease until its worker's outcome",
          times.leases().runs());
    }
    NodeStats.Space space = node.space();
    if (space.roomBytes() >= 0) {
      families.gauge(
          "tidewater_disk_room_bytes",
          "How much more the quota would take in jobs",
          space.roomBytes());
    }
    families.gauge(
        "tidewater_refusing",
        "1 while a shard led here refuses enqueues for the disk's quota or a queue's",
        space.exhausted() || !space.fullQueues().isEmpty() ? 1 : 0);
    families.gauge(
        "tidewater_clock_error_seconds",
        "How far this machine's clock is ahead of most machines', if they disagree",
        Map.of(Labels.EMPTY, node.clockErrorMillis() / 1000.0));
    families.gauge(
        "tidewater_clock_gap_seconds",
        "How far most machines' clocks are ahead of cluster time, if they disagree",
        Map.of(Labels.EMPTY, node.clockGapMillis() / 1000.0));
    families.gauge("tidewater_replicas", "Replicas on this node", node.replicas().size());
    families.gauge(
        "tidewater_replicas_leading",
        "Replicas here that lead their shard",
        count(node, NodeStats.Replica::leading));
    families.gauge(
        "tidewater_replicas_leaderless",
        "Replicas here that know of no leader",
        count(node, replica -> replica.leader() == 0));
    families.gauge(
        "tidewater_replicas_troubled",
        "Replicas here that wait for something",
        count(node, replica -> !replica.trouble().isEmpty()));
    families.gauge(
        "tidewater_jobs_salvaged",
        "Salvaged dead letters in the shards led here",
        node.replicas().stream()
            .filter(NodeStats.Replica::leading)
            .mapToLong(NodeStats.Replica::salvagedCount)
            .sum());
    NodeStats.Debt debt = NodeStats.Debt.sum(node.replicas());
    families.gauge(
        "tidewater_copies_owed", "Jobs whose payloads a replica here has put off", debt.jobs());
    families.gauge(
        "tidewater_copies_owed_age_seconds",
        "The longest that a replica here has owed payloads without a break",
        Map.of(Labels.EMPTY, debt.ageMillis() / 1000.0));
    double lagSeconds =
        node.replicas().stream()
            .map(NodeStats.Replica::mirror)
            .filter(copy -> copy != null && copy.openedAtMillis() == 0)
            .mapToDouble(copy -> copy.lagSeconds(node.timeMillis()))
            .max()
            .orElse(0);
    families.gauge(
        "tidewater_mirror_lag_seconds",
        "How far the replicas here are behind their primary; 0 unless this is a standby",
        Map.of(Labels.EMPTY, lagSeconds));
    NodeStats.Finished finished = node.finished();
    families.gauge(
        "tidewater_finished_kept",
        "Records of finished jobs in the replicas here",
        finished.records());
    families.gauge(
        "tidewater_finished_bytes", "The disk that those records take", finished.bytes());
    families.counter(
        "tidewater_finished_dropped",
        "Such records that went before their time, for want of room",
        finished.dropped());
    Runtime jvm = Runtime.getRuntime();
    families.gauge(
        "tidewater_heap_bytes",
        "Java heap in use, garbage included",
        jvm.totalMemory() - jvm.freeMemory());
    families.gauge("tidewater_heap_limit_bytes", "The bound on the Java heap", jvm.maxMemory());
  }

  private static long count(NodeStats node, Predicate<NodeStats.Replica> condition) {
    return node.replicas().stream().filter(condition).count();
  }
}
