package io.tidewater.server.security;

import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.access.Actions;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.transport.Line;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each operation that a client reports as finished. Only the client knows where one of many
 * steps ends, but it might lie. So what it asks of this node is logged too, under another name.
 */
public final class Audit {
  private static final Logger LOG = LoggerFactory.getLogger("io.tidewater.audit");
  private static final Logger ASKED = LoggerFactory.getLogger("io.tidewater.asked");

  /** The sweep that was last logged. A later step of it is not, wherever its cursor came from. */
  private String lastSweep = "";

  /**
   * For each request of one connection that its sender may make. The pass is null where no token is
   * needed.
   */
  public void note(Message message, Guard.@Nullable Pass pass, Line connection) {
    if (message instanceof ControlRequest.FetchMap fetch && fetch.finished() != null) {
      LOG.info("{}", fetch.finished().toLine(pass, connection.remoteAddress()));
    }
    String action = actionOf(message);
    if (action != null && message instanceof ShardRequest.Sweep sweep) {
      boolean goesOn =
          (sweep.cursor().length > 0 || sweep.operation().lists()) && action.equals(lastSweep);
      lastSweep = action;
      action = goesOn ? null : action;
    }
    if (action != null) {
      ASKED.info(
          "{} at {} asks to {}",
          pass == null ? "a client" : pass,
          connection.remoteAddress(),
          Text.printable(action));
    }
  }

  private static @Nullable String actionOf(Message message) {
    return switch (message) {
      case ShardRequest.Enqueue _ -> null;
      case ShardRequest.Sweep sweep when sweep.operation() == Operation.EXPORT ->
          "copy the jobs of shard " + sweep.shard();
      case ShardRequest.Sweep sweep when !sweep.operation().lists() && !sweep.dryRun() ->
          Actions.ofStep(sweep.operation(), sweep.shard(), sweep.selection());
      case ShardRequest.Restore restore when restore.floor() == 1 ->
          "restore jobs into shard " + restore.shard();
      case ShardRequest.Cancel cancel -> Actions.ofCancel(cancel.queue(), cancel.id());
      default -> Actions.ofEdit(message);
    };
  }
}
