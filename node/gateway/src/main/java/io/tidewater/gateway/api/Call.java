package io.tidewater.gateway.api;

import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Request;
import io.tidewater.protocol.Limits;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to one endpoint, with the names from its path and its query parameters decoded. */
public record Call(
    Request request, Cluster cluster, List<String> names, Map<String, String> parameters) {
  /** Empty if it is absent. */
  String text(String name) {
    return parameters.getOrDefault(name, "");
  }

  long number(String name, long min, long max, long ifAbsent) {
    try {
      long value = text(name).isEmpty() ? ifAbsent : Long.parseLong(text(name));
      if (value >= min && value <= max) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Refused below, like a number out of range.
    }
    throw HttpError.invalid(name + " must be a number from " + min + " to " + max);
  }

  /** Milliseconds since 1970. */
  long time(String name, long ifAbsent) {
    long millis = number(name, 0, Long.MAX_VALUE, ifAbsent);
    require(Limits.checkTime(name, millis));
    return millis;
  }

  /** Generated clients write one as their language prints it. */
  boolean flag(String name) {
    return switch (parameters.getOrDefault(name, "false")) {
      case "true", "True", "1" -> true;
      case "false", "False", "0" -> false;
      default -> throw HttpError.invalid(name + " must be true or false");
    };
  }

  static void require(@Nullable String problem) {
    if (problem != null) {
      throw HttpError.invalid(problem);
    }
  }
}
