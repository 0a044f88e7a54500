package io.tidewater.log.lead;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Standing;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a job that a cluster of an older format cannot store. */
final class JobFeatures {
  private JobFeatures() {}

  /** Why such a job cannot be stored yet, or null. */
  static @Nullable String lacksFormat(
      Supplier<Policies> policies,
      Map<String, String> headers,
      @Nullable Standing standing,
      boolean isOrdered) {
    String feature;
    if (Limits.areLarge(headers)) {
      feature = Limits.LARGE_HEADERS;
    } else if (standing != null) {
      feature = Standing.FEATURE;
    } else if (isOrdered) {
      feature = "order_key";
    } else {
      return null;
    }
    return policies.get().topology().lacksFormat(feature);
  }
}
