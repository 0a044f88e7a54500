package io.tidewater.gateway.api;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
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
