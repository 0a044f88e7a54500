package io.tidewater.gateway.api;

import io.tidewater.client.Receipt;
import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.cluster.Tracing;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Enqueues, looks up and cancels jobs. */
final class JobsApi {
  private JobsApi() {}

  static CompletableFuture<Response> enqueue(Call call) {
    JobReader reader =
        new JobReader(JobReader.DEFAULT_QUEUE, null, Tracing.headersOf(call.request()));
    List<JobReader.Item> items = BatchForms.read(call.request(), "jobs", reader::read);
    return Batches.<JobReader.Item, Receipt>apply(
            items,
            JobsApi::refusalOf,
            valid -> call.cluster().client().submitAll(Batches.map(valid, JobReader.Item::job)))
        .thenApply(results ->
            BatchForms.reply(
                "jobs", results, job -> JobForms.of(job.id(), job.result()), Failures::of));
  }

  static CompletableFuture<Response> get(Call call) {
    return call.cluster()
        .admin()
        .lookUp(queueOf(call), idOf(call))
        .thenApply(found ->
            found.orElseThrow(() -> HttpError.notFound("no unfinished or dead job has this ID")))
        .thenApply(view -> Response.json(JobForms.of(view)));
  }

  static CompletableFuture<Response> cancel(Call call) {
    return call.cluster()
        .admin()
        .cancel(queueOf(call), idOf(call))
        .thenApply(
            found -> found.orElseThrow(() -> HttpError.notFound("no unfinished job has this ID")))
        .thenApply(view -> Response.json(JobForms.ofCancelled(view)));
  }

  private static @Nullable Receipt refusalOf(JobReader.Item item) {
    return item.problem() == null
        ? null
        : new Receipt(item.job().id(), Receipt.Status.NOT_SAVED, "", "", "invalid", item.problem());
  }

  /** Null for any queue. */
  private static @Nullable String queueOf(Call call) {
    return call.text("queue").isEmpty() ? null : call.text("queue");
  }

  private static String idOf(Call call) {
    String id = call.names().getFirst();
    Call.require(Limits.checkId(id));
    return id;
  }
}
