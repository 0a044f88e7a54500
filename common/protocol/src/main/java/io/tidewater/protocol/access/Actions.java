package io.tidewater.protocol.access;

import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Words for what an operator asks, as the logs have them. They hold no payload. */
public final class Actions {
  private static final int KEYS_SHOWN = 10;

  private Actions() {}

  public static String of(Operation operation, Selection jobs) {
    return nameOf(operation) + " " + describe(jobs);
  }

  public static String ofStep(Operation operation, int shard, Selection jobs) {
    return nameOf(operation) + " in shard " + shard + ": " + describe(jobs);
  }

  private static String nameOf(Operation operation) {
    return operation.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  public static String ofCancel(@Nullable String queue, String id) {
    return "cancel job " + id + (queue == null ? "" : " in queue " + queue);
  }

  /** Null unless it changes a setting or the cluster. */
  public static @Nullable String ofEdit(Message request) {
    if (request instanceof ControlRequest.ChangePolicy change) {
      return "change the policy of %s in queue %s: clear %s, set %s"
          .formatted(
              change.name().tenant() == null
                  ? "type " + change.name().type()
                  : "tenant " + change.name().tenant(),
              change.name().queue(),
              change.change().clear(),
              change.change().set());
    }
    if (request instanceof ControlRequest.PutLimit put) {
      return (put.limit() == null ? "delete" : "set") + " the limit " + put.name();
    }
    if (request instanceof ControlRequest.PutSchedule put) {
      return (put.schedule() == null ? "delete" : "set") + " the schedule " + put.name();
    }
    return request instanceof ControlRequest.SetDuty
            || request instanceof ControlRequest.RaiseFormat
            || request instanceof ControlRequest.MarkLettersFrom
            || request instanceof ControlRequest.RecordRestore
            || request instanceof ControlRequest.AcceptRisk
            || request instanceof ControlRequest.AcceptClocks
            || request instanceof ControlRequest.Init
        ? "change the cluster: " + request
        : null;
  }

  private static String describe(Selection jobs) {
    if (!jobs.keys().isEmpty()) {
      return jobs.keys().size()
          + " keys, such as "
          + jobs.keys().subList(0, Math.min(jobs.keys().size(), KEYS_SHOWN));
    }
    return (jobs.type().isEmpty() ? "every type" : "type " + jobs.type())
        + (jobs.queue().isEmpty() ? " of every queue" : " of queue " + jobs.queue())
        + (jobs.tenant() != null ? ", tenant " + jobs.tenant() : "")
        + (jobs.batch() != null ? ", batch " + jobs.batch() : "")
        + (jobs.salvagedFromMillis() != null ? ", only salvaged" : "")
        + (jobs.earliestMillis() > 0 ? ", from " + jobs.earliestMillis() : "")
        + (jobs.toMillis() < Long.MAX_VALUE ? ", until " + jobs.toMillis() : "");
  }
}
