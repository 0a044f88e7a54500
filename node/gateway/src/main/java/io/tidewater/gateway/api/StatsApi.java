package io.tidewater.gateway.api;

import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.HistoryForms;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.gateway.json.StatsForms;
import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.access.Token;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The cluster's statistics. Tens of thousands of types are too many to write on an event loop. */
record StatsApi(Executor heavyWork) {
  CompletableFuture<Response> get(Call call) {
    boolean withTypes = call.flag("types");
    return (call.flag("partial")
            ? call.cluster().admin().stats(withTypes)
            : call.cluster().wholeStats(withTypes))
        .thenCombineAsync(
            // A cached map could still show a cluster as open, or closed, just after a restore has
            // changed that.
            call.cluster().admin().topology(),
            (stats, topology) -> {
              JsonObject json = StatsForms.of(stats, topology);
              return Response.of(
                  Response.JSON,
                  (withTypes
                          ? json.and(
                              StatsForms.typesOf(
                                  visibleTypes(call, stats, topology), stats.timeMillis()))
                          : json)
                      .toBytes());
            },
            heavyWork);
  }

  CompletableFuture<Response> history(Call call) {
    return call.cluster()
        .admin()
        .history(call.time("after_ms", 0))
        .thenApplyAsync(
            history ->
                Response.of(
                    Response.JSON,
                    HistoryForms.of(history.within(queue -> isVisible(call, queue))).toBytes()),
            heavyWork);
  }

  private static boolean isVisible(Call call, String queue) {
    Token token = call.cluster().token();
    return token == null || token.allowsAnything(queue);
  }

  private static List<TypeSummary> visibleTypes(Call call, ClusterStats stats, Topology topology) {
    return TypeSummary.of(stats, topology).stream()
        .filter(type -> isVisible(call, type.name().queue()))
        .toList();
  }
}
