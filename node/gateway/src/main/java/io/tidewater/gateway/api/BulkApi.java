package io.tidewater.gateway.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.client.BulkOperation;
import io.tidewater.client.core.SweepStart;
import io.tidewater.gateway.cluster.UnknownQueues;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.BatchHandle;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The operations on many jobs. Each runs to its end, for {@code run_ms}, or until its caller hangs
 * up.
 */
enum BulkApi {
  REDRIVE(Operation.REDRIVE, "redriven", false),
  RETRY_NOW(Operation.RETRY_NOW, "retried", false),
  DELETE_DEAD(Operation.DELETE_DEAD, "deleted", true),
  PURGE(Operation.PURGE, "purged", true);

  private static final int KEYS_MAX = 10_000;

  /** The selection is null if it is an empty list of keys. */
  private record Order(
      @Nullable Selection selection,
      boolean dryRun,
      double ratePerSecond,
      long runMillis,
      String cursor) {}

  private final Operation operation;
  private final String countField;
  private final boolean removes;

  BulkApi(Operation operation, String countField, boolean removes) {
    this.operation = operation;
    this.countField = countField;
    this.removes = removes;
  }

  CompletableFuture<Response> run(Call call) {
    Order order = call.request().json(this::read);
    Selection selection = order.selection();
    if (selection == null) {
      return completedFuture(reply(order, 0, 0, null, false));
    }
    if (!removes || order.dryRun()) {
      return carryOut(call, order, call.cluster().admin().bulk(operation, selection));
    }
    AsyncAdmin admin = call.cluster().adminUntilHangUp(call.request());
    StepCaller stepping = StepCaller.of(call.request());
    BulkOperation removal =
        (stepping == null ? admin : admin.onBehalfOf(stepping)).bulk(operation, selection);
    if (stepping != null) {
      // It then ends after its first step.
      removal.stop();
    }
    if (!selection.keys().isEmpty()) {
      return carryOut(call, order, removal);
    }
    if (selection.toMillis() == Long.MAX_VALUE) {
      return admin.sweepStart(selection.queue()).thenApply(BulkApi::boundRequired);
    }
    Instant bound = Instant.ofEpochMilli(selection.toMillis());
    return waitOut(selection.toMillis() - call.cluster().clock().getAsLong())
        .thenCompose(_ -> carryOut(call, order, removal.boundedAt(bound)));
  }

  /** Only the caller can tell a copy that was held up on its way from a new request. */
  private static Response boundRequired(SweepStart start) {
    JsonObject bound = out -> out.writeNumberProperty("to_ms", start.boundMillis());
    String cursor = start.cursor();
    if (cursor != null) {
      // A code of its own, so that no caller takes the bound without the cursor.
      String message = "a shard gives no answer; send this to_ms and cursor to change the others";
      JsonObject both = bound.and(out -> out.writeStringProperty("cursor", withoutBound(cursor)));
      return new HttpError(503, "bound_partial", message, both).toResponse();
    }
    String message =
        "to_ms or keys is required, so that a late copy of this request removes no later job;"
            + " \"to_ms\": %d covers every job so far".formatted(start.boundMillis());
    return new HttpError(400, "bound_required", message, bound).toResponse();
  }

  /** Shards wait too, but a request that waits there holds up this node's other requests. */
  private static CompletableFuture<Boolean> waitOut(long aheadMillis) {
    if (aheadMillis > Limits.BOUND_AHEAD_MILLIS_MAX) {
      throw HttpError.invalid(
          "to_ms is %d ms ahead of the cluster's time, and may be %d at most; leave it out to be given one"
              .formatted(aheadMillis, Limits.BOUND_AHEAD_MILLIS_MAX));
    }
    return aheadMillis <= 0
        ? completedFuture(true)
        : new CompletableFuture<Boolean>()
            .completeOnTimeout(true, aheadMillis, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<Response> carryOut(Call call, Order order, BulkOperation bulk) {
    long startNanos = System.nanoTime();
    CompletableFuture<Long> counted =
        bulk.dryRun(order.dryRun()).rate(order.ratePerSecond()).from(order.cursor()).start();
    var _ =
        counted
            .copy()
            .completeOnTimeout(0L, order.runMillis(), TimeUnit.MILLISECONDS)
            .thenRun(bulk::stop);
    call.request().whenAbandoned(bulk::stop);
    return counted.thenCompose(count -> {
      Selection selection = order.selection();
      if (removes
          && count == 0
          && bulk.cursor() == null
          && selection != null
          && selection.keys().isEmpty()) {
        return UnknownQueues.includes(call.cluster().admin(), selection.queue())
            .thenApply(unknown -> reply(order, 0, bulk.skipped(), null, unknown));
      }
      Response reply = reply(order, count, bulk.skipped(), bulk.cursor(), false);
      // Resting before the reply keeps the rate across a caller's consecutive requests.
      long restNanos =
          (long) (count * 1e9 / order.ratePerSecond()) - (System.nanoTime() - startNanos);
      return bulk.cursor() == null || order.dryRun()
          ? completedFuture(reply)
          : new CompletableFuture<Response>()
              .completeOnTimeout(reply, restNanos, TimeUnit.NANOSECONDS);
    });
  }

  private Response reply(
      Order order, long count, long skipped, @Nullable String cursor, boolean unknownQueue) {
    return Response.json(out -> {
      out.writeNumberProperty(countField, count);
      if (skipped > 0) {
        out.writeNumberProperty("skipped", skipped);
      }
      if (unknownQueue) {
        out.writeBooleanProperty(UnknownQueues.FIELD, true);
      }
      if (order.dryRun()) {
        out.writeBooleanProperty("dry_run", true);
      }
      if (cursor != null) {
        out.writeStringProperty("cursor", withoutBound(cursor));
      }
    });
  }

  /** Over HTTP the bound is the caller's to send, as {@code to_ms}. */
  private static String withoutBound(String cursor) {
    return cursor.replaceFirst("~.*", "");
  }

  private Order read(JsonInput in) {
    String queue = "";
    String type = "";
    String tenant = null;
    BatchHandle batch = null;
    List<JobKey> keys = null;
    boolean all = false;
    boolean salvaged = false;
    long fromMillis = 0;
    long toMillis = Long.MAX_VALUE;
    boolean dryRun = false;
    double rate = Double.POSITIVE_INFINITY;
    long runMillis = Long.MAX_VALUE;
    String cursor = "";
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "queue" -> queue = in.name();
        case "type" -> type = in.name();
        case "tenant" -> {
          tenant = in.string();
          Call.require(Limits.checkTenant(tenant));
        }
        case "batch" -> batch = BatchesApi.handleOf(in.string());
        case "keys" -> keys = in.list(KEYS_MAX, BulkApi::readKey);
        case "all" -> all = in.bool();
        case "salvaged" -> salvaged = in.bool();
        case "from_ms" -> fromMillis = in.time();
        case "to_ms" -> toMillis = in.time();
        case "dry_run" -> dryRun = in.bool();
        case "rate_per_s" -> rate = in.positiveNumber();
        case "run_ms" -> runMillis = in.integer(1, Long.MAX_VALUE);
        case "cursor" -> cursor = in.string();
        default -> throw in.unknownField();
      }
    }
    boolean named = !queue.isEmpty() || !type.isEmpty();
    if (keys != null && (!type.isEmpty() || all)) {
      throw HttpError.invalid("keys must not be combined with type or all");
    }
    if (keys == null && !all && batch == null && (removes ? queue.isEmpty() : !named)) {
      throw HttpError.invalid("queue or keys is required, or \"all\": true for every queue");
    }
    Selection selection =
        keys != null && keys.isEmpty()
            ? null
            : new Selection(queue, type, fromMillis, toMillis, requireNonNullElse(keys, List.of()))
                .ofTenant(tenant)
                .ofBatch(batch);
    if (salvaged && selection != null) {
      selection = selection.onlySalvaged();
    }
    return new Order(selection, dryRun, rate, runMillis, cursor);
  }

  private static JobKey readKey(JsonInput in) {
    String text = in.string();
    try {
      return JobKey.parse(text);
    } catch (IllegalArgumentException e) {
      throw in.invalid("is not a key: " + e.getMessage());
    }
  }
}
