package io.tidewater.gateway.api;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.gateway.cluster.UnknownQueues;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.gateway.json.PolicyForms;
import io.tidewater.gateway.json.PolicyReader;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.PolicyState;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.access.Right;
import io.tidewater.protocol.access.Token;
import java.util.concurrent.CompletableFuture;

/** Reads and changes policies. */
final class PoliciesApi {
  private PoliciesApi() {}

  static CompletableFuture<Response> list(Call call) {
    return call.cluster()
        .admin()
        .presentTopology()
        .thenApply(topology -> Response.json(PolicyForms.allOf(topology)));
  }

  static CompletableFuture<Response> get(Call call) {
    TypeName name = nameOf(call, PolicyChange.DELETE);
    return call.cluster()
        .admin()
        .policy(name.queue(), name.type())
        .thenApply(state -> Response.json(formOf(name, state)));
  }

  static CompletableFuture<Response> merge(Call call) {
    TypeName name = nameOf(call, PolicyChange.DELETE);
    PolicyChange change = call.request().json(in -> PolicyReader.read(in, name));
    Long quota = change.set().queueQuotaBytes();
    Token token = call.cluster().token();
    if (quota == null || token == null || token.allows(Right.ADMIN, Token.EVERY_QUEUE)) {
      return change(call, change);
    }
    // A queue's admin may not set its quota, but may send back the one that it has.
    return call.cluster()
        .admin()
        .policy(name.queue(), name.type())
        .thenCompose(now ->
            change(
                call, quota.equals(now.own().queueQuotaBytes()) ? withoutQuota(change) : change));
  }

  private static PolicyChange withoutQuota(PolicyChange change) {
    return new PolicyChange(change.set().withQueueQuota(null), change.clear());
  }

  static CompletableFuture<Response> delete(Call call) {
    return change(call, PolicyChange.DELETE);
  }

  private static CompletableFuture<Response> change(Call call, PolicyChange change) {
    TypeName name = nameOf(call, change);
    AsyncAdmin admin = call.cluster().admin();
    return UnknownQueues.flagPause(
            admin,
            name.queue(),
            change,
            () ->
                admin
                    .changePolicy(name.queue(), name.type(), change)
                    .thenApply(state -> formOf(name, state)))
        .thenApply(Response::json);
  }

  private static TypeName nameOf(Call call, PolicyChange change) {
    TypeName name = new TypeName(call.names().get(0), call.names().get(1));
    Call.require(change.forNameInUse().check(name));
    return name;
  }

  private static JsonObject formOf(TypeName name, PolicyState state) {
    return PolicyForms.of(name, state.own(), state.inForce());
  }
}
