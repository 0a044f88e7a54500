package io.tidewater.server.security;

import io.tidewater.protocol.Selection;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.transport.Line;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who asks to remove or redrive jobs, or to change a policy or the cluster. */
public final class Audit {
  private static final Logger LOG = LoggerFactory.getLogger("io.tidewater.audit");
  private static final int KEYS_SHOWN = 10;

  /** The sweep that was last logged. A later step of it is not, wherever its cursor came from. */
  private String lastSweep = "";

  /**
   * For each request of one connection that its sender may make. The pass is null where no token is
   * needed.
   */
  public void note(Message message, Guard.@Nullable Pass pass, Line connection) {
    String action = actionOf(message);
    if (action != null && message instanceof ShardRequest.Sweep sweep) {
      boolean goesOn = sweep.cursor().length > 0 && action.equals(lastSweep);
      lastSweep = action;
      action = goesOn ? null : action;
    }
    if (action != null) {
      LOG.info(
          "{} at {} asks to {}",
          pass == null ? "a client" : pass,
          connection.remoteAddress(),
          Text.printable(action));
    }
  }

  private static @Nullable String actionOf(Message message) {
    return switch (message) {
      case ShardRequest.Enqueue _ -> null;
      case ShardRequest.Sweep sweep when !sweep.operation().lists() && !sweep.dryRun() ->
          "%s in shard %d: %s"
              .formatted(
                  sweep.operation().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                  sweep.shard(),
                  describe(sweep.selection()));
      case ShardRequest.Restore restore when restore.floor() == 1 ->
          "restore jobs into shard " + restore.shard();
      case ShardRequest.Cancel cancel ->
          "cancel job " + cancel.id() + " in queue " + cancel.queue();
      case ControlRequest.ChangePolicy change ->
          "change the policy of %s in queue %s: clear %s, set %s"
              .formatted(
                  change.name().tenant() == null
                      ? "type " + change.name().type()
                      : "tenant " + change.name().tenant(),
                  change.name().queue(),
                  change.change().clear(),
                  change.change().set());
      case ControlRequest.PutLimit put ->
          (put.limit() == null ? "delete" : "set") + " the limit " + put.name();
      case ControlRequest.PutSchedule put ->
          (put.schedule() == null ? "delete" : "set") + " the schedule " + put.name();
      case ControlRequest.SetDuty _,
          ControlRequest.RaiseFormat _,
          ControlRequest.MarkLettersFrom _,
          ControlRequest.RecordRestore _,
          ControlRequest.AcceptRisk _,
          ControlRequest.AcceptClocks _,
          ControlRequest.Init _ ->
          "change the cluster: " + message;
      default -> null;
    };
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
