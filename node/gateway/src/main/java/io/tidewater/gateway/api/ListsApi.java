package io.tidewater.gateway.api;

import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.gateway.json.WorkerForms;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lists dead letters, jobs that wait, and workers. */
final class ListsApi {
  private ListsApi() {}

  static CompletableFuture<Response> dead(Call call) {
    return list(call, Operation.LIST_DEAD);
  }

  static CompletableFuture<Response> waiting(Call call) {
    return list(call, call.flag("failed") ? Operation.LIST_FAILING : Operation.LIST_WAITING);
  }

  static CompletableFuture<Response> workers(Call call) {
    return call.cluster()
        .admin()
        .workers(call.text("queue"), (int) call.number("limit", 1, 1_000, 100), call.text("cursor"))
        .thenApply(page -> Response.json(WorkerForms.of(page)));
  }

  private static CompletableFuture<Response> list(Call call, Operation operation) {
    for (String field : List.of("queue", "type")) {
      Call.require(call.text(field).isEmpty() ? null : Limits.checkName(field, call.text(field)));
    }
    Selection selection =
        new Selection(
            call.text("queue"),
            call.text("type"),
            call.time("from_ms", 0),
            call.time("to_ms", Long.MAX_VALUE),
            List.of());
    if (!call.text("tenant").isEmpty()) {
      Call.require(Limits.checkTenant(call.text("tenant")));
      selection = selection.ofTenant(call.text("tenant"));
    }
    if (call.parameters().containsKey("batch")) {
      selection = selection.ofBatch(BatchesApi.handleOf(call.text("batch")));
    }
    if (call.flag("salvaged")) {
      selection = selection.onlySalvaged();
    }
    return list(call, operation, selection, (int) call.number("limit", 1, 1_000, 100));
  }

  /** Only the cluster can make a cursor, so a page that is too large is asked for again. */
  private static CompletableFuture<Response> list(
      Call call, Operation operation, Selection selection, int limit) {
    return call.cluster()
        .admin()
        .step(operation, selection, false, limit, call.text("cursor"))
        .thenCompose(page -> {
          int fit =
              JobForms.countThatFit(page.jobs(), JobView::job, call.request().replyRoomBytes());
          return fit < page.jobs().size()
              ? list(call, operation, selection, fit)
              : CompletableFuture.completedFuture(
                  Response.json(
                      JsonObject.listing("jobs", page.jobs(), JobForms::of)
                          .and(out -> {
                            if (page.cursor() != null) {
                              out.writeStringProperty("cursor", page.cursor());
                            }
                          })));
        });
  }
}
