package io.tidewater.gateway.cluster;

import io.tidewater.client.Backups;
import io.tidewater.client.Receipt;
import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.json.BadJsonException;
import io.tidewater.protocol.Outcome;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives every failure its HTTP status. */
public final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  public static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  public static HttpError explain(Throwable failure) {
    return switch (causeOf(failure)) {
      case HttpError error -> error;
      case TidewaterException e ->
          of(e.code(), String.valueOf(e.getMessage()), e instanceof TidewaterException.Unknown);
      case BadJsonException e -> HttpError.invalid(String.valueOf(e.getMessage()));
      case Throwable e -> {
        LOG.error("An HTTP request failed", e);
        yield new HttpError(500, "internal", "this node failed; its log has the cause");
      }
    };
  }

  /** Why a job was not saved, or null if it was. */
  public static @Nullable HttpError of(Receipt receipt) {
    return receipt.isSaved()
        ? null
        : of(receipt.code(), receipt.message(), receipt.status() == Receipt.Status.UNKNOWN);
  }

  /** Why an outcome is undecided, or null if it is decided. */
  public static @Nullable HttpError of(Outcome.Status status) {
    return switch (status) {
      case OK, STALE -> null;
      case UNKNOWN, ELSEWHERE ->
          new HttpError(503, "unknown", "the outcome may or may not be recorded; send it again");
    };
  }

  private static HttpError of(String code, String message, boolean mayBeDone) {
    if (mayBeDone) {
      return new HttpError(503, code.equals("not_in_force") ? code : "unknown", message);
    }
    return switch (code) {
      case "invalid" -> HttpError.invalid(message);
      case "unauthorized", "unauthenticated" -> new HttpError(401, "unauthenticated", message);
      case "forbidden" -> new HttpError(403, code, message);
      case Backups.ALREADY_RESTORED,
          "ambiguous",
          "limit_in_use",
          "too_many_definitions",
          "too_many_policies" ->
          new HttpError(409, code, message);
      case "quota_exhausted" -> new HttpError(507, code, message);
      default -> new HttpError(503, code, message);
    };
  }
}
