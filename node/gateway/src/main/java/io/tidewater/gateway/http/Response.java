package io.tidewater.gateway.http;

import io.tidewater.gateway.json.JsonObject;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A reply, whose body is written straight into the socket's buffer when its turn comes.
 *
 * @param ifUndelivered undoes the request if the reply cannot be sent; null if it cannot be undone
 */
public record Response(
    int status,
    String contentType,
    Map<String, String> headers,
    Body body,
    @Nullable Runnable ifUndelivered) {
  public static final String JSON = "application/json";

  /** Runs on an event loop, so it must be quick. */
  public interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  /**
   * A body of any size. It runs on a thread of its own, and may block. If it throws, the connection
   * closes before the reply's end, which a caller sees as an error.
   */
  public interface LongBody extends Body {}

  public static Response json(JsonObject object) {
    return json(200, object);
  }

  public static Response json(int status, JsonObject object) {
    return new Response(status, JSON, Map.of(), object::writeTo, null);
  }

  public static Response of(String contentType, byte[] bytes) {
    return new Response(200, contentType, Map.of(), out -> out.write(bytes), null);
  }

  public Response with(String header, String value) {
    Map<String, String> more = new LinkedHashMap<>(headers);
    more.put(header, value);
    return new Response(status, contentType, more, body, ifUndelivered);
  }

  public Response ifUndelivered(Runnable undo) {
    return new Response(status, contentType, headers, body, undo);
  }
}
