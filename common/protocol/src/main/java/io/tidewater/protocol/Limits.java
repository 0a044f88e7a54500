package io.tidewater.protocol;

import io.netty.buffer.ByteBufUtil;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stated limits on a job. Each check returns what is wrong, naming the field, or null. */
public final class Limits {
  public static final int ID_BYTES_MAX = 256;
  public static final int NAME_BYTES_MAX = 128;
  public static final int PAYLOAD_BYTES_MAX = 1 << 20;
  public static final int HEADERS_MAX = 16;
  public static final int HEADER_BYTES_MAX = 8 << 10;
  public static final int ERROR_CHARS_MAX = 2_000;
  public static final long DELAY_MILLIS_MAX = 10 * 366 * 86_400_000L;
  public static final long LEASE_MILLIS_MAX = 12 * 3_600_000L;

  private Limits() {}

  public static @Nullable String checkId(String id) {
    return checkText("id", id, ID_BYTES_MAX);
  }

  public static @Nullable String checkName(String field, String name) {
    return name.equals("*") ? field + " must not be *" : checkText(field, name, NAME_BYTES_MAX);
  }

  public static @Nullable String checkRange(String field, long value, long min, long max) {
    return value < min || value > max
        ? field + " must be from " + min + " to " + max + ", got " + value
        : null;
  }

  public static @Nullable String check(NewJob job) {
    String problem = checkId(job.id());
    if (problem == null) {
      problem = checkName("queue", job.queue());
    }
    if (problem == null) {
      problem = checkName("type", job.type());
    }
    if (problem != null) {
      return problem;
    }
    if (job.payload().length > PAYLOAD_BYTES_MAX) {
      return "payload must be at most " + PAYLOAD_BYTES_MAX + " bytes, got " + job.payload().length;
    }
    if (job.plainBytes() < 0 || job.plainBytes() > PAYLOAD_BYTES_MAX) {
      return "payload must be at most "
          + PAYLOAD_BYTES_MAX
          + " bytes before compression, got "
          + job.plainBytes();
    }
    problem = checkRange("delay_ms", job.delayMillis(), 0, DELAY_MILLIS_MAX);
    if (problem != null) {
      return problem;
    }
    return job.headers().isEmpty() ? null : checkHeaders(job.headers());
  }

  public static @Nullable String check(Outcome outcome) {
    if (outcome.action() == Outcome.Action.EXPIRE) {
      return "action must not be EXPIRE, which only the server decides";
    }
    if (outcome.millis() == Outcome.BY_POLICY) {
      return null;
    }
    return outcome.action() == Outcome.Action.EXTEND
        ? checkRange("lease_ms", outcome.millis(), 0, LEASE_MILLIS_MAX)
        : checkRange("retry_in_ms", outcome.millis(), 0, DELAY_MILLIS_MAX);
  }

  private static @Nullable String checkHeaders(Map<String, String> headers) {
    int bytes = 0;
    for (Map.Entry<String, String> header : headers.entrySet()) {
      bytes += ByteBufUtil.utf8Bytes(header.getKey()) + ByteBufUtil.utf8Bytes(header.getValue());
    }
    return headers.size() > HEADERS_MAX || bytes > HEADER_BYTES_MAX
        ? "headers must be at most " + HEADERS_MAX + " and " + HEADER_BYTES_MAX + " bytes in all"
        : null;
  }

  private static @Nullable String checkText(String field, String text, int bytesMax) {
    int bytes = ByteBufUtil.utf8Bytes(text);
    if (bytes < 1 || bytes > bytesMax) {
      return field + " must be 1 to " + bytesMax + " bytes of UTF-8, got " + bytes;
    }
    // Encoding turns half a surrogate pair into '?', which would make two names one.
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      if (Character.getType(text.codePointAt(i)) == Character.SURROGATE) {
        return field + " must be valid Unicode, but has half a surrogate pair";
      }
    }
    return null;
  }
}
