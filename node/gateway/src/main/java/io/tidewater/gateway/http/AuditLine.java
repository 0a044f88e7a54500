package io.tidewater.gateway.http;

import io.tidewater.protocol.access.FinishedOperation;
import io.tidewater.protocol.access.Token;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers what one request has done into one line of the audit log. Thread-safe. */
public final class AuditLine implements Consumer<FinishedOperation> {
  private static final Logger LOG = LoggerFactory.getLogger("io.tidewater.audit");

  private final @Nullable Token token;
  private final @Nullable SocketAddress from;
  private final String request;
  private final List<FinishedOperation> steps = new ArrayList<>();

  AuditLine(@Nullable Token token, @Nullable SocketAddress from, String request) {
    this.token = token;
    this.from = from;
    this.request = request;
  }

  @Override
  public synchronized void accept(FinishedOperation step) {
    steps.add(step);
  }

  /** The error's code is null if the request has succeeded. */
  public synchronized void write(@Nullable String error) {
    List<String> actions = steps.stream().map(FinishedOperation::action).distinct().toList();
    String action = actions.isEmpty() ? request : request + ": " + String.join("; ", actions);
    String outcome = steps.isEmpty() ? FinishedOperation.DONE : steps.getLast().outcome();
    // One that also edits a policy, as an SQS purge does, is counted by its jobs.
    List<FinishedOperation> ofJobs =
        steps.stream().filter(step -> step.action().startsWith("purge")).toList();
    long count =
        (ofJobs.isEmpty() ? steps : ofJobs).stream().mapToLong(FinishedOperation::count).sum();
    LOG.info(
        "{}",
        new FinishedOperation(action, error == null ? outcome : error, count).toLine(token, from));
  }
}
