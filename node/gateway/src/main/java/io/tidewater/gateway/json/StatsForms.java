package io.tidewater.gateway.json;

import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.protocol.mirror.Replaced;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/** The cluster's statistics as JSON. */
public final class StatsForms {
  private StatsForms() {}

  /** The totals and the nodes. {@code members} gives the nodes their addresses. */
  public static JsonObject of(ClusterStats stats, Topology members) {
    String refusal = Refusals.describe(stats);
    JsonObject totals =
        out -> {
          out.writeNumberProperty("unfinished", stats.unfinished());
          out.writeNumberProperty("dead", stats.dead());
          out.writeNumberProperty("salvaged", stats.salvagedCount());
          writeDebt(out, NodeStats.Debt.ofNodes(stats.nodes()));
          writeFinished(out, stats.finished());
          out.writeBooleanProperty("refusing", refusal != null);
          if (refusal != null) {
            out.writeStringProperty("refusal", refusal);
            out.writeBooleanProperty("queue_quotas_only", !Refusals.isDiskExhausted(stats));
          }
          if (ClosedForRestore.backupOf(members.map()) != null) {
            out.writeBooleanProperty("restoring", true);
          }
          if (Replaced.isClosed(members.map())) {
            out.writeBooleanProperty("replaced", true);
          }
          MirrorStatus mirror = MirrorStatus.of(stats, members.map());
          if (mirror != null) {
            of(mirror).writeAsField(out, "mirror");
          }
          out.writeNumberProperty("time_ms", stats.timeMillis());
          if (stats.countsLag() != null) {
            out.writeBooleanProperty("counts_lag", true);
          }
          out.writeNumberProperty("copies", members.map().copies());
          out.writeArrayPropertyStart("missing_shards");
          stats.shardsMissing().forEach(out::writeNumber);
          out.writeEndArray();
        };
    return totals
        .and(formatOf(members))
        .and(
            JsonObject.listing(
                "nodes", stats.nodes(), node -> member(node.id(), members).and(of(node))))
        .and(JsonObject.listing("silent_nodes", stats.silent(), id -> member(id, members)));
  }

  public static JsonObject of(MirrorStatus mirror) {
    return out -> {
      out.writeStringProperty("state", mirror.state().name().toLowerCase(Locale.ROOT));
      out.writeStringProperty("primary", String.join(",", mirror.primary()));
      if (mirror.lagMillis() != null && mirror.asOfMillis() != null) {
        out.writeNumberProperty("lag_ms", mirror.lagMillis());
        out.writeNumberProperty("as_of_ms", mirror.asOfMillis());
      }
      out.writeArrayPropertyStart("troubles");
      mirror.troubles().forEach(out::writeString);
      out.writeEndArray();
    };
  }

  private static void writeDebt(JsonGenerator out, NodeStats.Debt debt) {
    out.writeNumberProperty("copies_owed", debt.jobs());
    out.writeNumberProperty("copies_owed_age_ms", debt.ageMillis());
  }

  private static void writeFinished(JsonGenerator out, NodeStats.Finished finished) {
    out.writeNumberProperty("finished_kept", finished.records());
    out.writeNumberProperty("finished_bytes", finished.bytes());
    out.writeNumberProperty("finished_dropped", finished.dropped());
  }

  private static JsonObject formatOf(Topology topology) {
    return out -> {
      out.writeNumberProperty("format_version", topology.map().formatVersion());
      String delay = topology.formatDelay();
      if (delay != null) {
        out.writeStringProperty("format_wait", delay);
        out.writeBooleanProperty("format_held", topology.formatWait().isHeld(topology.map()));
        out.writeArrayPropertyStart("awaited_nodes");
        topology.formatWait().awaited().forEach(out::writeNumber);
        out.writeEndArray();
      }
    };
  }

  /** The {@code types} field. */
  public static JsonObject typesOf(List<TypeSummary> types, long nowMillis) {
    return JsonObject.listing("types", types, type -> of(type, nowMillis));
  }

  private static JsonObject of(TypeSummary type, long nowMillis) {
    return PolicyForms.of(type.name())
        .and(out -> {
          out.writeNumberProperty("unfinished", type.log().unfinished());
          out.writeNumberProperty("waiting", type.waiting());
          out.writeNumberProperty("blocked", type.log().blocked());
          out.writeNumberProperty("delayed", type.log().delayed());
          out.writeNumberProperty("running", type.running());
          out.writeNumberProperty("dead", type.log().dead());
          out.writeNumberProperty("bytes", type.log().bytes());
          out.writeNumberProperty("oldest_age_ms", type.oldestAgeMillis(nowMillis));
          if (type.log().isAgeUnknown()) {
            out.writeBooleanProperty("age_unknown", true);
          }
          out.writeNumberProperty("mean_run_us", type.dispatch().meanRunMicros());
          out.writeStringProperty("cause", type.causeWord());
          out.writeNumberProperty("enqueued", type.log().enqueued());
          out.writeNumberProperty("completed", type.log().completed());
          out.writeNumberProperty("failed", type.log().failed());
          out.writeNumberProperty("removed", type.log().removed());
          out.writeNumberProperty("aged_out", type.log().agedOut());
        });
  }

  private static JsonObject member(int id, Topology members) {
    ClusterMap.Member member = members.member(id);
    return out -> {
      out.writeNumberProperty("id", id);
      if (member != null) {
        out.writeStringProperty("address", member.address());
        out.writeStringProperty("zone", member.zone());
      }
    };
  }

  private static JsonObject of(NodeStats node) {
    JsonObject figures =
        out -> {
          out.writeBooleanProperty("ready", node.ready());
          out.writeNumberProperty("dispatch_bytes", node.dispatchBytes());
          out.writeNumberProperty("dispatch_limit_bytes", node.dispatchLimitBytes());
          out.writeNumberProperty("disk_bytes", node.diskBytes());
          out.writeNumberProperty("disk_quota_bytes", node.diskQuotaBytes());
          if (node.space().roomBytes() >= 0) {
            out.writeNumberProperty("disk_room_bytes", node.space().roomBytes());
          }
          writeFinished(out, node.finished());
          out.writeNumberProperty("clock_error_ms", node.clockErrorMillis());
          out.writeNumberProperty("clock_gap_ms", node.clockGapMillis());
        };
    return figures.and(JsonObject.listing("replicas", node.replicas(), StatsForms::of));
  }

  private static JsonObject of(NodeStats.Replica replica) {
    return out -> {
      out.writeNumberProperty("shard", replica.shard());
      out.writeBooleanProperty("leading", replica.leading());
      out.writeNumberProperty("term", replica.term());
      out.writeNumberProperty("unfinished", replica.unfinished());
      out.writeNumberProperty("dead", replica.dead());
      if (replica.debt() != null) {
        writeDebt(out, replica.debt());
      }
      if (!replica.trouble().isEmpty()) {
        out.writeStringProperty("trouble", replica.trouble());
      }
    };
  }
}
