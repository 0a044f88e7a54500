package io.tidewater.gateway.http;

import static java.util.Objects.requireNonNull;

import io.tidewater.gateway.json.JsonObject;

/** A request that is answered with an error status. */
public final class HttpError extends RuntimeException {
  private final int status;
  private final String code;
  private final transient JsonObject details;

  public HttpError(int status, String code, String message) {
    this(status, code, message, _ -> {});
  }

  /** The details are further fields of the reply's {@code error}. */
  public HttpError(int status, String code, String message, JsonObject details) {
    super(message, null, false, false);
    this.details = details;
    this.status = status;
    this.code = code;
  }

  public static HttpError invalid(String message) {
    return new HttpError(400, "invalid", message);
  }

  public static HttpError notFound(String message) {
    return new HttpError(404, "not_found", message);
  }

  public int status() {
    return status;
  }

  public String code() {
    return code;
  }

  public String message() {
    return requireNonNull(getMessage());
  }

  /** The {@code error} field of a reply. */
  public JsonObject toJson() {
    return out -> {
      out.writeObjectPropertyStart("error");
      out.writeStringProperty("code", code);
      out.writeStringProperty("message", message());
      details.writeFields(out);
      out.writeEndObject();
    };
  }

  public Response toResponse() {
    Response response = Response.json(status, toJson());
    return status == 401 ? response.with("www-authenticate", "Bearer") : response;
  }
}
