package io.tidewater.gateway.api;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Request;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.json.JsonObject;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A batch's request and reply. */
final class BatchForms {
  static final int ITEMS_MAX = 100_000;

  /** If the items failed in different ways, the status is the one that asks most of the caller. */
  private static final List<Integer> PRECEDENCE = List.of(503, 507, 401, 403, 400);

  private BatchForms() {}

  /** Reads the whole body before any item is applied, so a malformed request changes nothing. */
  static <T> List<T> read(Request request, String field, Function<JsonInput, T> item) {
    return request.json(in -> read(in, field, item));
  }

  static <T> List<T> read(JsonInput in, String field, Function<JsonInput, T> item) {
    List<T> items = null;
    for (String name = in.firstField(); name != null; name = in.nextField()) {
      if (!name.equals(field)) {
        throw in.unknownField();
      }
      items = in.list(ITEMS_MAX, item);
    }
    if (items == null) {
      throw HttpError.invalid(field + " is required");
    }
    return items;
  }

  /** 200 if any item was done; else the status and {@code error} say why none was. */
  static <R> Response reply(
      String field,
      List<R> results,
      Function<R, JsonObject> form,
      Function<R, @Nullable HttpError> failure) {
    JsonObject body = JsonObject.listing("results", results, form);
    HttpError worst = null;
    for (int i = 0; i < results.size(); i++) {
      HttpError error = failure.apply(results.get(i));
      if (error == null) {
        return Response.json(body);
      }
      if (worst == null
          || PRECEDENCE.indexOf(error.status()) < PRECEDENCE.indexOf(worst.status())) {
        worst =
            new HttpError(error.status(), error.code(), field + "[" + i + "]: " + error.message());
      }
    }
    return worst == null
        ? Response.json(body)
        : Response.json(worst.status(), body.and(worst.toJson()));
  }
}
