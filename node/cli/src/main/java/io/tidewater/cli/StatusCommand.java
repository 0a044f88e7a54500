package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.json.Refusals;
import io.tidewater.gateway.json.StatsForms;
import io.tidewater.gateway.json.TenantForms;
import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.mirror.MirrorStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    header = "Show the cluster's nodes, and the types and tenants that are furthest behind.",
    description = "The exit code is 1 if a shard has no leader, or enqueues are refused.")
final class StatusCommand extends ClientCommand {
  private static final int TENANTS_SHOWN = 5;

  /** A shard that has just fallen silent must not hold up the rest of the report. */
  private static final long TENANTS_WAIT_MILLIS = 2_000;

  @Option(
      names = {"-q", "--queue"},
      paramLabel = "NAME",
      description = "List only this queue's types.")
  private @Nullable String queue;

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "How many types to list (default: ${DEFAULT-VALUE}; --json has all).")
  private int top = 20;

  @Override
  boolean run(Tidewater client) {
    ClusterStats stats = queue == null ? client.admin().stats(true) : client.admin().statsOf(queue);
    Topology topology = client.admin().topology();
    long now = stats.timeMillis();
    List<TypeSummary> types =
        TypeSummary.of(stats, topology).stream()
            .filter(type -> queue == null || queue.equals(type.name().queue()))
            .toList();
    List<String> sections = new ArrayList<>();
    sections.add(
        String.format(
            Locale.ROOT,
            "%,d unfinished, %,d dead; %d of %d nodes ready, %d shards, %d copies",
            stats.unfinished(),
            stats.dead(),
            stats.nodes().stream().filter(NodeStats::ready).count(),
            topology.map().members().size(),
            topology.map().shards().size(),
            topology.map().copies()));
    List<String> unowned = unownedHashes(stats, topology);
    sections.add(String.join("\n", unowned));
    Closure closure = Closure.of(topology.map());
    if (closure != null) {
      sections.add("No job is taken or started: " + closure.reason() + ".");
    }
    MirrorStatus mirror = MirrorStatus.of(stats, topology.map());
    if (mirror != null && mirror.state() != MirrorStatus.State.PROMOTED) {
      sections.add(MirrorCommands.describe(mirror));
    }
    sections.add(troubles(stats));
    if (topology.formatDelay() != null) {
      sections.add("The upgrade is unfinished: " + topology.formatDelay() + ".");
    }
    sections.add(multipliedLimits(topology.map().policies()));
    sections.add(nodes(stats, topology));
    sections.add(
        types(
            types.stream()
                .filter(type -> type.paused() || type.log().unfinished() + type.log().dead() > 0)
                .toList(),
            now));
    List<TenantCount> tenants =
        stats.shardsMissing().isEmpty() && types.stream().anyMatch(type -> type.waiting() > 0)
            ? topTenants(client)
            : List.of();
    sections.add(tenants.isEmpty() ? "" : TenantCommands.tableOf(tenants, topology.map()));
    sections.removeIf(String::isEmpty);
    output.print(
        StatsForms.of(stats, topology)
            .and(StatsForms.typesOf(types, now))
            .and(TenantForms.ofTop(tenants, topology.map())),
        String.join("\n\n", sections));
    return unowned.isEmpty()
        && (closure == null || closure == Closure.STANDBY)
        && (mirror == null || MirrorCommands.isWell(mirror))
        && stats.shardsMissing().isEmpty()
        && leadersCommit(stats)
        && Refusals.describe(stats) == null;
  }

  private List<TenantCount> topTenants(Tidewater client) {
    var query = new TenantQuery(Objects.requireNonNullElse(queue, ""), "", TENANTS_SHOWN, false);
    return client
        .admin()
        .async()
        .topTenants(query)
        .orTimeout(TENANTS_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(failure -> {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          output.note(
              "The tenants are left out: "
                  + (cause instanceof TidewaterException
                      ? cause.getMessage()
                      : "a shard was slow to count them")
                  + ".");
          return List.of();
        })
        .join();
  }

  /** The figures cover only the shards that the map lists as owners. */
  private static List<String> unownedHashes(ClusterStats stats, Topology topology) {
    if (!topology.map().coversAllHashes()) {
      return List.of("The first shards have yet to form, so jobs are not taken.");
    }
    return topology.map().splits().stream()
        .filter(split -> !hasLeader(split.child(), stats))
        .map(split ->
            "Shard %d has no leader, and may already have taken over part of shard %d."
                .formatted(split.child(), split.parent()))
        .toList();
  }

  /** A replica's trouble is also what readiness and ok-to-stop go by. */
  private static boolean leadersCommit(ClusterStats stats) {
    return stats.nodes().stream()
        .allMatch(node ->
            node.replicas().stream()
                .allMatch(replica -> replica.leader() != node.id() || replica.trouble().isEmpty()));
  }

  static boolean hasLeader(int shard, ClusterStats stats) {
    return stats.nodes().stream()
        .anyMatch(node ->
            node.replicas().stream()
                .anyMatch(replica -> replica.shard() == shard && replica.leader() == node.id()));
  }

  /** Only policies from a backup or an earlier release can name one limit in several queues. */
  static String multipliedLimits(Map<TypeName, Policy> policies) {
    Map<String, Set<String>> queues = new TreeMap<>();
    policies.forEach((name, policy) -> {
      if (policy.limit() != null) {
        queues.computeIfAbsent(policy.limit(), _ -> new TreeSet<>()).add(name.queue());
      }
    });
    return queues.entrySet().stream()
        .filter(each -> each.getValue().size() > 1)
        .map(each ->
            Text.printable(
                "Each of these queues gets the whole of the limit %s: %s."
                    .formatted(each.getKey(), String.join(", ", each.getValue()))))
        .collect(Collectors.joining("\n"));
  }

  private static String troubles(ClusterStats stats) {
    List<String> lines = new ArrayList<>();
    String refusal = Refusals.describe(stats);
    if (refusal != null) {
      lines.add(Text.printable(refusal));
    }
    if (stats.countsLag() != null) {
      lines.add(
          "The counts, the totals too, may be out of date, as a shard has yet to count its jobs on disk.");
    }
    if (stats.salvagedCount() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Salvaged jobs that wait as dead letters, to be redriven or deleted: %,d",
              stats.salvagedCount()));
    }
    NodeStats.Debt debt = NodeStats.Debt.ofNodes(stats.nodes());
    if (debt.jobs() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Jobs whose payloads a replica has put off writing, as its disk was slow or its CPU short: %,d, for %,d s",
              debt.jobs(),
              debt.ageMillis() / 1000));
    }
    if (stats.finished().dropped() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Records of finished jobs that went early for want of room: %,d",
              stats.finished().dropped()));
    }
    if (!stats.shardsMissing().isEmpty()) {
      lines.add(
          "The types leave out shards "
              + stats.shardsMissing()
              + ", which have no leader. For those, the totals go by a follower, if one answers.");
    }
    if (stats.dispatchTypes().stream()
        .anyMatch(type -> type.cause() == NodeStats.Cause.SLOTS_HUNG)) {
      lines.add(
          "Hung jobs hold every slot that healthy types could use. Add workers, or set --max-run for the hung types.");
    }
    if (stats.clockGapMillis() != 0) {
      lines.add(
          ("The machines' clocks are %s %s cluster time, so ticks and due times are off by as much."
                  + " If the clocks are right, run `tidewater node accept-clocks`.")
              .formatted(
                  Units.showMillis(Math.abs(stats.clockGapMillis())),
                  stats.clockGapMillis() > 0 ? "ahead of" : "behind"));
    }
    for (NodeStats node : stats.nodes()) {
      if (node.clockErrorMillis() != 0) {
        lines.add(
            "node %d: its clock is off by %s, so it goes by the cluster's"
                .formatted(node.id(), Units.showMillis(Math.abs(node.clockErrorMillis()))));
      }
      node.replicas().stream()
          .filter(replica -> !replica.trouble().isEmpty())
          .forEach(replica ->
              lines.add(
                  "node %d, shard %d: %s"
                      .formatted(node.id(), replica.shard(), replica.trouble())));
    }
    return String.join("\n", lines);
  }

  private static String nodes(ClusterStats stats, Topology topology) {
    Table table =
        new Table(
            "NODE",
            "ADDRESS",
            "STATE",
            "REPLICAS",
            "LEADS",
            "DISK",
            "ROOM FOR JOBS",
            "DISPATCH MEMORY");
    for (NodeStats node : stats.nodes()) {
      List<NodeStats.Replica> ofShards =
          node.replicas().stream()
              .filter(replica -> replica.shard() != ClusterMap.CONTROL_GROUP)
              .toList();
      table.add(
          node.id(),
          addressOf(node.id(), topology),
          Optional.ofNullable(topology.member(node.id()))
              .flatMap(StatusCommand::healthOf)
              .orElse(node.ready() ? "ready" : "not ready"),
          ofShards.size(),
          ofShards.stream().filter(NodeStats.Replica::leading).count(),
          Units.showBytes(node.diskBytes()) + " of " + Units.showBytes(node.diskQuotaBytes()),
          node.space().roomBytes() < 0 ? "" : Units.showBytes(node.space().roomBytes()),
          Units.showBytes(node.dispatchBytes())
              + " of "
              + Units.showBytes(node.dispatchLimitBytes()));
    }
    stats
        .silent()
        .forEach(id -> table.add(id, addressOf(id, topology), "silent", "", "", "", "", ""));
    return table.toString();
  }

  /** The control group's verdict, if it has one against the node. */
  static Optional<String> healthOf(ClusterMap.Member member) {
    return member.isSlow() ? Optional.of(member.isSick() ? "sick" : "slow") : Optional.empty();
  }

  private static String addressOf(int node, Topology topology) {
    ClusterMap.Member member = topology.member(node);
    return member == null ? "" : member.address();
  }

  private static String oldestOf(TypeSummary type, long now) {
    if (type.log().isAgeUnknown()) {
      return "unknown";
    }
    return type.oldestAgeMillis(now) == 0 ? "" : Units.showMillis(type.oldestAgeMillis(now));
  }

  private String types(List<TypeSummary> types, long now) {
    Table table =
        new Table("QUEUE", "TYPE", "WAITING", "OLDEST", "RUNNING", "DELAYED", "DEAD", "CAUSE");
    types.stream()
        .sorted(
            Comparator.comparingLong((TypeSummary type) -> type.oldestAgeMillis(now))
                .thenComparingLong(type -> type.log().unfinished() + type.log().dead())
                .reversed())
        .limit(Math.max(top, 0))
        .forEach(type ->
            table.add(
                type.name().queue(),
                type.name().type(),
                type.waiting(),
                oldestOf(type, now),
                type.running(),
                type.log().delayed(),
                type.log().dead(),
                type.causeWord().equals("none") ? "" : type.causeWord().replace('_', ' ')));
    return types.isEmpty()
        ? ""
        : table + (types.size() > top ? "\nand " + (types.size() - top) + " more types" : "");
  }
}
