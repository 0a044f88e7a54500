package io.tidewater.gateway.json;

import io.tidewater.protocol.WorkerView;

/** Workers as JSON. */
public final class WorkerForms {
  private WorkerForms() {}

  public static JsonObject of(WorkerView.Page page) {
    return JsonObject.listing("workers", page.workers(), WorkerForms::of)
        .and(out -> {
          if (page.cursor() != null) {
            out.writeStringProperty("cursor", page.cursor());
          }
          out.writeArrayPropertyStart("silent_nodes");
          page.silentNodes().forEach(out::writeNumber);
          out.writeEndArray();
        });
  }

  public static JsonObject of(WorkerView worker) {
    JsonObject fields =
        out ->
            out.writeStringProperty("name", worker.name())
                .writeStringProperty("address", worker.address())
                .writeStringProperty("queue", worker.queue())
                .writeBooleanProperty("polls", worker.polls())
                .writeBooleanProperty("faulty", worker.faulty())
                .writeNumberProperty("slots", worker.slots())
                .writeNumberProperty("running", worker.running());
    return fields.and(JsonObject.listing("jobs", worker.jobs(), WorkerForms::of));
  }

  private static JsonObject of(WorkerView.Running jobs) {
    return out ->
        out.writeStringProperty("type", jobs.type())
            .writeNumberProperty("running", jobs.count())
            .writeNumberProperty("longest_ms", jobs.longestMillis());
  }
}
