package io.tidewater.gateway.api;

import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.PolicyForms;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.PolicyState;
import io.tidewater.protocol.TypeName;
import java.util.concurrent.CompletableFuture;

/** Reads and changes policies. */
final class PoliciesApi {
  private PoliciesApi() {}

  static CompletableFuture<Response> list(Call call) {
    return call.cluster()
        .admin()
        .topology()
        .thenApply(topology -> Response.json(PolicyForms.allOf(topology)));
  }

  static CompletableFuture<Response> get(Call call) {
    TypeName name = nameOf(call, PolicyChange.DELETE);
    return call.cluster()
        .admin()
        .policy(name.queue(), name.type())
        .thenApply(state -> reply(name, state));
  }

  static CompletableFuture<Response> merge(Call call) {
    return change(call, call.request().json(PolicyForms::readChange));
  }

  static CompletableFuture<Response> delete(Call call) {
    return change(call, PolicyChange.DELETE);
  }

  private static CompletableFuture<Response> change(Call call, PolicyChange change) {
    TypeName name = nameOf(call, change);
    return call.cluster()
        .admin()
        .changePolicy(name.queue(), name.type(), change)
        .thenApply(state -> reply(name, state));
  }

  private static TypeName nameOf(Call call, PolicyChange change) {
    TypeName name = new TypeName(call.names().get(0), call.names().get(1));
    Call.require(change.check(name));
    return name;
  }

  private static Response reply(TypeName name, PolicyState state) {
    return Response.json(PolicyForms.of(name, state.own(), state.inForce()));
  }
}
