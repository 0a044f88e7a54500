package io.tidewater.gateway.json;

import io.tidewater.protocol.History;

/** The cluster's history as JSON. */
public final class HistoryForms {
  private HistoryForms() {}

  public static JsonObject of(History history) {
    return JsonObject.listing("samples", history.samples(), HistoryForms::ofSample)
        .and(JsonObject.listing("episodes", history.episodes(), HistoryForms::ofEpisode))
        .and(out -> out.writeBooleanProperty("partial", history.partial() != null));
  }

  private static JsonObject ofSample(History.Sample sample) {
    JsonObject cluster =
        out -> {
          out.writeNumberProperty("time_ms", sample.timeMillis());
          out.writeNumberProperty("span_ms", sample.spanMillis());
          out.writeBooleanProperty("partial", sample.partial());
          out.writeBooleanProperty("refusing", sample.refusing());
          if (sample.queueQuotasOnly() != null) {
            out.writeBooleanProperty("queue_quotas_only", true);
          }
          out.writeArrayPropertyStart("silent_nodes");
          sample.silent().forEach(out::writeNumber);
          out.writeEndArray();
        };
    return cluster.and(JsonObject.listing("queues", sample.queues(), HistoryForms::ofQueue));
  }

  private static JsonObject ofQueue(History.Flow flow) {
    return out -> {
      out.writeStringProperty("queue", flow.queue());
      out.writeNumberProperty("waiting", flow.waiting());
      out.writeNumberProperty("delayed", flow.delayed());
      out.writeNumberProperty("running", flow.running());
      out.writeNumberProperty("oldest_age_ms", flow.oldestAgeMillis());
      out.writeNumberProperty("enqueued_per_s", rounded(flow.enqueued()));
      out.writeNumberProperty("completed_per_s", rounded(flow.completed()));
      out.writeNumberProperty("failed_per_s", rounded(flow.failed()));
    };
  }

  private static JsonObject ofEpisode(History.Episode episode) {
    return PolicyForms.of(episode.name())
        .and(out -> {
          out.writeNumberProperty("began_at_ms", episode.beganAtMillis());
          out.writeNumberProperty("last_seen_at_ms", episode.seenAtMillis());
          out.writeNumberProperty("max_waiting", episode.waitingMax());
          out.writeNumberProperty("max_age_ms", episode.ageMillisMax());
          out.writeNumberProperty("max_mean_run_us", episode.meanRunMicrosMax());
        })
        .and(JsonObject.listing("causes", episode.causes(), HistoryForms::ofSpell));
  }

  private static JsonObject ofSpell(History.Spell spell) {
    return out -> {
      out.writeStringProperty("cause", JobForms.wordFor(spell.cause()));
      out.writeNumberProperty("first_seen_at_ms", spell.firstAtMillis());
      out.writeNumberProperty("last_seen_at_ms", spell.lastAtMillis());
    };
  }

  private static double rounded(double rate) {
    return Math.round(rate * 1_000) / 1_000.0;
  }
}
