package io.tidewater.gateway.api;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.gateway.cluster.UnknownQueues;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.gateway.json.PolicyReader;
import io.tidewater.gateway.json.TenantForms;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TenantQuery;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds the tenants with most jobs, and reads and changes a tenant's pause and limits. */
final class TenantsApi {
  private TenantsApi() {}

  static CompletableFuture<Response> top(Call call) {
    String by = call.text("by");
    Call.require(
        Set.of("", "waiting", "failing").contains(by) ? null : "by must be waiting or failing");
    int count = (int) call.number("limit", 1, TenantQuery.COUNT_MAX, TenantQuery.COUNT_DEFAULT);
    var query = new TenantQuery(call.text("queue"), call.text("type"), count, by.equals("failing"));
    AsyncAdmin admin = call.cluster().admin();
    return admin
        .topTenants(query)
        .thenCombine(
            admin.topology(),
            (tenants, topology) -> Response.json(TenantForms.ofTop(tenants, topology.map())));
  }

  static CompletableFuture<Response> limited(Call call) {
    String queue = call.text("queue");
    Call.require(queue.isEmpty() ? null : Limits.checkName("queue", queue));
    return call.cluster()
        .admin()
        .limitedTenants(queue)
        .thenApply(TenantForms::ofLimited)
        .thenApply(Response::json);
  }

  static CompletableFuture<Response> get(Call call) {
    return formOf(call, call.cluster().admin().tenant(queueOf(call), tenantOf(call)))
        .thenApply(Response::json);
  }

  static CompletableFuture<Response> merge(Call call) {
    return change(
        call,
        call.request().json(in -> PolicyReader.readTenant(in, queueOf(call), tenantOf(call))));
  }

  static CompletableFuture<Response> delete(Call call) {
    return change(call, PolicyChange.DELETE);
  }

  private static CompletableFuture<Response> change(Call call, PolicyChange change) {
    AsyncAdmin admin = call.cluster().admin();
    return UnknownQueues.flagPause(
            admin,
            queueOf(call),
            change,
            () -> formOf(call, admin.changeTenant(queueOf(call), tenantOf(call), change)))
        .thenApply(Response::json);
  }

  private static CompletableFuture<JsonObject> formOf(Call call, CompletableFuture<Policy> policy) {
    return policy.thenApply(own -> TenantForms.of(queueOf(call), tenantOf(call), own));
  }

  private static String queueOf(Call call) {
    return call.names().get(0);
  }

  private static String tenantOf(Call call) {
    return call.names().get(1);
  }
}
