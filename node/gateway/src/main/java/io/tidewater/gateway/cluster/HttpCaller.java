package io.tidewater.gateway.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.core.CallName;
import io.tidewater.client.core.Caller;
import io.tidewater.gateway.http.Request;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The sender of one request, who may give up on it and repeat it at another node. */
final class HttpCaller implements Caller {
  /** Well over the difference between the nodes' clocks. A try that takes longer is sent again. */
  private static final long TRAVEL_MILLIS_MAX = 1_000;

  private static final Pattern SDKS_ATTEMPT = Pattern.compile("\\battempt=([1-9][0-9]{0,3})\\b");

  private final Request request;
  private final LongSupplier clock;
  private @Nullable CallName name;

  HttpCaller(Request request, LongSupplier clock) {
    this.request = request;
    this.clock = clock;
  }

  @Override
  public boolean waits() {
    return request.isAwaited();
  }

  @Override
  public Long deadlineMillis() {
    return clock.getAsLong() + TRAVEL_MILLIS_MAX;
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
