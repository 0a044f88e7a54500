package io.tidewater.gateway.api;

import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.gateway.json.StatsForms;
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
            call.cluster().admin().cachedTopology(),
            (stats, topology) -> {
              long nowMillis = System.currentTimeMillis();
              JsonObject json = StatsForms.of(stats, topology, nowMillis);
              return Response.of(
                  Response.JSON,
                  (withTypes ? json.and(StatsForms.typesOf(stats, nowMillis)) : json).toBytes());
            },
            heavyWork);
  }
}
