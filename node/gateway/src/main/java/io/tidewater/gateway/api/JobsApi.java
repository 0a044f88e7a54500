package io.tidewater.gateway.api;

import io.tidewater.client.Receipt;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.cluster.Tracing;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.OrderedId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Enqueues, looks up and cancels jobs. */
final class JobsApi {
  private static final String TOO_OLD = "by this node's clock it was sent over a minute ago";

  private JobsApi() {}

  static CompletableFuture<Response> enqueue(Call call, Executor heavyWork) {
    CompletableFuture<Response> reply =
        Origins.isTooOld(call.request(), System.currentTimeMillis())
            ? CompletableFuture.completedFuture(new HttpError(408, "too_old", TOO_OLD).toResponse())
            : save(call, heavyWork);
    return call.request().header(Origins.TIME) == null
        ? reply
        : reply.thenApply(it -> it.with(Origins.TIME, Long.toString(System.currentTimeMillis())));
  }

  private static CompletableFuture<Response> save(Call call, Executor heavyWork) {
    JobReader reader =
        new JobReader(JobReader.DEFAULT_QUEUE, null, Tracing.headersOf(call.request()));
    // Pipelined requests keep their order only if each is sent before the next is read.
    long tokensEach = call.request().mayBeOvertaken() ? Integer.MAX_VALUE : Slices.TOKENS;
    var slices =
        new Slices<JobReader.Item>(call.request().body(), "jobs", reader::read, tokensEach);
    long endNanos = System.nanoTime() + Cluster.CALL_TIMEOUT.toNanos();
    return new JobBatch(
            slices,
            Origins.of(call.request(), slices.size()),
            Origins.isShortLived(call.request()),
            (jobs, origins) ->
                slices.hasNext()
                    ? call.cluster().passOnSlice(jobs, origins)
                    : call.cluster().passOn(jobs, origins),
            count -> BatchesApi.close(call.cluster(), count),
            () -> System.nanoTime() - endNanos > 0)
        .save(heavyWork)
        .thenApply(results -> BatchForms.reply("jobs", results, JobsApi::formOf, Failures::of));
  }

  /** A job that is {@code invalid} for its token alone may have been saved by an earlier try. */
  private static JsonObject formOf(Receipt receipt) {
    EnqueueResult result = receipt.result();
    JsonObject form = JobForms.of(receipt.id(), result);
    HttpError failure = Failures.of(receipt);
    return failure != null
            && result.status() == EnqueueResult.Status.INVALID
            && !failure.code().equals("invalid")
        ? form.and(out -> out.writeStringProperty("code", failure.code()))
        : form;
  }

  static CompletableFuture<Response> get(Call call) {
    long waitMillis =
        Math.min(call.number("wait_ms", 0, Integer.MAX_VALUE, 0), LeasesApi.WAIT_MILLIS_MAX);
    return call.cluster()
        .adminUntilHangUp(call.request())
        .lookUp(queueOf(call), idOf(call), keyOf(call), Duration.ofMillis(waitMillis))
        .thenApply(found ->
            found.orElseThrow(() ->
                HttpError.notFound(
                    "no unfinished or dead job has this ID, and no finished one is kept")))
        .thenApply(view -> Response.json(JobForms.of(view)));
  }

  static CompletableFuture<Response> cancel(Call call) {
    JobKey key = keyOf(call);
    Cluster cluster = call.cluster();
    String missing = "no unfinished job has this ID" + (key == null ? "" : " and key");
    return (key == null ? cluster.admin() : cluster.adminUntilHangUp(call.request()))
        .cancel(queueOf(call), idOf(call), key)
        .thenApply(found -> found.orElseThrow(() -> HttpError.notFound(missing)))
        .thenApply(view -> Response.json(JobForms.ofCancelled(view)));
  }

  /** An empty one, as from an unset variable, must not stand for any key. */
  private static @Nullable JobKey keyOf(Call call) {
    try {
      return call.parameters().containsKey("key") ? JobKey.parse(call.text("key")) : null;
    } catch (IllegalArgumentException e) {
      throw HttpError.invalid("key is not a key: " + e.getMessage());
    }
  }

  /** Null for any queue. */
  private static @Nullable String queueOf(Call call) {
    return call.text("queue").isEmpty() ? null : call.text("queue");
  }

  private static String idOf(Call call) {
    String id = call.names().getFirst();
    String orderKey = call.parameters().containsKey("order_key") ? call.text("order_key") : null;
    Call.require(Limits.checkId(id));
    Call.require(OrderedId.check(orderKey, id));
    return OrderedId.whole(orderKey, id);
  }
}
