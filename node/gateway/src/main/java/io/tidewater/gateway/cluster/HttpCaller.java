package io.tidewater.gateway.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.core.CallName;
import io.tidewater.gateway.http.Request;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The sender of one request, who may give up on it and repeat it at another node. */
final class HttpCaller implements RequestCaller {

  private static final Pattern SDKS_ATTEMPT = Pattern.compile("\\battempt=([1-9][0-9]{0,3})\\b");

  private final Request request;
  private @Nullable CallName name;

  HttpCaller(Request request) {
    this.request = request;
  }

  @Override
  public Request request() {
    return request;
  }

  /** An AWS SDK names each call, and numbers its tries. */
  @Override
  public @Nullable CallName name() {
    String id = request.header("amz-sdk-invocation-id");
    String tries = request.header("amz-sdk-request");
    if (name == null && id != null && !id.isEmpty() && tries != null) {
      Matcher attempt = SDKS_ATTEMPT.matcher(tries);
      if (attempt.find()) {
        long call = UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).getLeastSignificantBits();
        name = new CallName(call, Integer.parseInt(attempt.group(1)) - 1);
      }
    }
    return name;
  }
}
