package io.tidewater.gateway.sqs;

import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonObject;

/** A failure in the terms that SQS clients understand. */
final class SqsError extends RuntimeException {
  private static final String LEGACY = "AWS.SimpleQueueService.";

  private final int status;
  private final String type;
  private final String legacyCode;

  private SqsError(int status, String type, String legacyCode, String message) {
    super(message, null, false, false);
    this.status = status;
    this.type = type;
    this.legacyCode = legacyCode;
  }

  static SqsError of(int status, String type, String message) {
    return new SqsError(status, type, type, message);
  }

  /** One of the errors whose older name has the service's prefix. */
  static SqsError prefixed(String type, String message) {
    return new SqsError(400, type, LEGACY + type, message);
  }

  static SqsError invalid(String message) {
    return new SqsError(400, "InvalidParameterValueException", "InvalidParameterValue", message);
  }

  static SqsError missing(String parameter) {
    return of(400, "MissingParameter", "the request must contain " + parameter);
  }

  static SqsError unsupported(String message) {
    return prefixed("UnsupportedOperation", message);
  }

  static SqsError queueNameExists(String message) {
    return new SqsError(400, "QueueNameExists", "QueueAlreadyExists", message);
  }

  static SqsError queueDoesNotExist(String message) {
    return new SqsError(400, "QueueDoesNotExist", LEGACY + "NonExistentQueue", message);
  }

  static SqsError unavailable(String message) {
    return of(503, "ServiceUnavailable", message);
  }

  static SqsError of(HttpError error) {
    if (error.code().equals("too_many_policies")) {
      return of(403, "OverLimit", error.message());
    }
    return switch (error.status()) {
      case 400, 413 -> invalid(error.message());
      case 401 -> of(403, "InvalidClientTokenId", error.message());
      case 403 -> of(403, "AccessDenied", error.message());
      case 408 -> of(408, "RequestTimeout", error.message());
      case 503 -> unavailable(error.message());
      case 507 -> of(403, "OverLimit", error.message());
      default -> of(error.status(), "InternalError", error.message());
    };
  }

  boolean isUnavailable() {
    return status == 503;
  }

  boolean isSendersFault() {
    return status < 500;
  }

  /** The body picks an SDK's exception class, and the header sets the code that it reports. */
  Response toResponse() {
    JsonObject body =
        out -> {
          out.writeStringProperty("__type", "com.amazonaws.sqs#" + type);
          out.writeStringProperty("message", getMessage());
        };
    return SqsReplies.of(status, body)
        .with("x-amzn-query-error", legacyCode + (isSendersFault() ? ";Sender" : ";Receiver"));
  }

  JsonObject toBatchEntry() {
    return out -> {
      out.writeStringProperty("Code", legacyCode);
      out.writeBooleanProperty("SenderFault", isSendersFault());
      out.writeStringProperty("Message", getMessage());
    };
  }
}
