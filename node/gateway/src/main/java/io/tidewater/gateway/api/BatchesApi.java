package io.tidewater.gateway.api;

import io.tidewater.client.Receipt;
import io.tidewater.client.Receipt.Status;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.gateway.json.JsonInput;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import java.util.concurrent.CompletableFuture;

/** Shows a batch by its handle, and gives an open one its count. */
final class BatchesApi {
  private static final String GONE = "this batch's final job has finished, or was removed";

  private BatchesApi() {}

  static CompletableFuture<Response> get(Call call) {
    return call.cluster()
        .adminUntilHangUp(call.request())
        .lookUpBatch(call.names().getFirst())
        .thenApply(
            found -> Response.json(JobForms.of(found.orElseThrow(() -> HttpError.notFound(GONE)))));
  }

  static CompletableFuture<Response> close(Call call) {
    int parts = call.request().json(BatchesApi::readCount);
    return call.cluster()
        .admin()
        .closeBatch(call.names().getFirst(), parts)
        .thenApply(isThere -> {
          if (!isThere) {
            throw HttpError.notFound(GONE);
          }
          return Response.json(out -> out.writeNumberProperty("parts", parts));
        });
  }

  /**
   * For a count among a request's jobs, which lets a client resend it as it does those. A batch
   * that is gone may have had it from an earlier try.
   */
  static CompletableFuture<Receipt> close(Cluster cluster, JobReader.Count count) {
    String id = count.batch();
    CompletableFuture<Boolean> closed =
        BatchHandle.parse(id) == null
            ? CompletableFuture.failedFuture(HttpError.invalid(BatchHandle.MALFORMED))
            : cluster.admin().closeBatch(id, count.parts());
    return closed.handle((isThere, failure) -> {
      if (failure == null) {
        return new Receipt(id, isThere ? Status.SAVED : Status.DUPLICATE, "", "", "", "");
      }
      HttpError error = Failures.explain(failure);
      Status status = error.status() < 500 ? Status.NOT_SAVED : Status.UNKNOWN;
      return new Receipt(id, status, "", "", error.code(), error.message());
    });
  }

  private static int readCount(JsonInput in) {
    Long parts = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      if (!field.equals("parts")) {
        throw in.unknownField();
      }
      parts = in.integer(0, Awaits.PARTS_MAX);
    }
    if (parts == null) {
      throw HttpError.invalid("parts is required");
    }
    return parts.intValue();
  }

  static BatchHandle handleOf(String text) {
    BatchHandle batch = BatchHandle.parse(text);
    if (batch == null) {
      throw HttpError.invalid(BatchHandle.MALFORMED);
    }
    return batch;
  }
}
