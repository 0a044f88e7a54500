package io.tidewater.gateway.api;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.DefinitionForms;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads and changes shared limits and schedules. */
final class DefinitionsApi {
  private DefinitionsApi() {}

  static CompletableFuture<Response> listLimits(Call call) {
    return call.cluster()
        .admin()
        .definitions("")
        .thenApply(DefinitionForms::limits)
        .thenApply(Response::json);
  }

  static CompletableFuture<Response> getLimit(Call call) {
    String name = nameOf(call);
    return call.cluster()
        .admin()
        .definitions(name)
        .thenApply(all -> reply("limit", DefinitionForms.limit(all, name)));
  }

  static CompletableFuture<Response> putLimit(Call call) {
    String name = nameOf(call);
    return call.cluster()
        .admin()
        .putLimit(name, call.request().json(DefinitionForms::readLimit))
        .thenApply(all -> reply("limit", DefinitionForms.limit(all, name)));
  }

  static CompletableFuture<Response> deleteLimit(Call call) {
    String name = nameOf(call);
    return call.cluster().admin().deleteLimit(name).thenApply(existed -> deleted(name, existed));
  }

  static CompletableFuture<Response> listSchedules(Call call) {
    return call.cluster()
        .admin()
        .definitions("")
        .thenApply(DefinitionForms::schedules)
        .thenApply(Response::json);
  }

  static CompletableFuture<Response> getSchedule(Call call) {
    String name = nameOf(call);
    return call.cluster()
        .admin()
        .definitions(name)
        .thenApply(all -> reply("schedule", DefinitionForms.schedule(all, name)));
  }

  static CompletableFuture<Response> putSchedule(Call call) {
    String name = nameOf(call);
    return call.cluster()
        .admin()
        .putSchedule(name, call.request().json(DefinitionForms::readSchedule))
        .thenApply(all -> reply("schedule", DefinitionForms.schedule(all, name)));
  }

  static CompletableFuture<Response> deleteSchedule(Call call) {
    String name = nameOf(call);
    return call.cluster().admin().deleteSchedule(name).thenApply(existed -> deleted(name, existed));
  }

  private static Response deleted(String name, boolean existed) {
    return Response.json(DefinitionForms.deleted(name, existed));
  }

  private static String nameOf(Call call) {
    String name = call.names().getFirst();
    Call.require(Limits.checkExactName("name", name));
    return name;
  }

  private static Response reply(String kind, @Nullable JsonObject form) {
    if (form == null) {
      throw new HttpError(404, "not_found", "no " + kind + " has this name");
    }
    return Response.json(form);
  }
}
