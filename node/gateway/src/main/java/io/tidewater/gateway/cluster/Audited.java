package io.tidewater.gateway.cluster;

import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.http.AuditLine;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes a request's audit line once its answer is known. */
public final class Audited {
  private Audited() {}

  public static CompletableFuture<Response> answer(
      AuditLine line, Supplier<CompletableFuture<Response>> handler) {
    try {
      return handler
          .get()
          .whenComplete((response, failure) -> {
            if (failure != null) {
              line.write(codeOf(failure));
            } else if (!(response.body() instanceof Response.LongBody)) {
              line.write(response.status() < 400 ? null : "status_" + response.status());
            }
          });
    } catch (RuntimeException e) {
      line.write(codeOf(e));
      throw e;
    }
  }

  public static String codeOf(Throwable failure) {
    return switch (Failures.causeOf(failure)) {
      case HttpError error -> error.code();
      case TidewaterException error -> error.code();
      default -> "failed";
    };
  }
}
