package io.tidewater.protocol;

import io.netty.buffer.ByteBufUtil;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The stated limits on a job. Each check returns what is wrong, naming the field, or null. */
public final class Limits {
  public static final int ID_BYTES_MAX = 256;
  public static final int NAME_BYTES_MAX = 128;
  public static final int PAYLOAD_BYTES_MAX = 1 << 20;
  public static final int RESULT_BYTES_MAX = 64 << 10;
  public static final int HEADERS_MAX = 16;
  public static final int FOLLOW_UPS_MAX = 100;

  /** What headers may take beside any payload. They may also take what a payload leaves. */
  public static final int HEADER_BYTES_MAX = 8 << 10;

  /** For the headers that a move adds, which have a UUID, two numbers and a queue's name. */
  private static final int MOVE_HEADER_BYTES_MAX = 512;

  public static final int ERROR_CHARS_MAX = 2_000;
  public static final long DELAY_MILLIS_MAX = 10 * 366 * 86_400_000L;
  public static final long LEASE_MILLIS_MAX = 12 * 3_600_000L;

  /** A bulk change waits for the end of its selection, if that is no further ahead than this. */
  public static final long BOUND_AHEAD_MILLIS_MAX = 10_000;

  private static final long CENTURY_START_SECONDS = 946_684_800L;
  private static final long CENTURY_END_SECONDS = 4_102_444_800L;
  private static final List<String> TIME_UNITS =
      List.of("seconds", "milliseconds", "microseconds", "nanoseconds");

  /** A star that does not stand between two letters or digits. */
  private static final Pattern WILDCARD = Pattern.compile("(?<![\\p{L}\\d])\\*|\\*(?![\\p{L}\\d])");

  private Limits() {}

  /** The limit is that of the caller's own ID, to which an order key adds. */
  public static @Nullable String checkId(String id) {
    OrderedId ordered = OrderedId.parse(id);
    if (ordered == null) {
      return checkText("id", id, ID_BYTES_MAX);
    }
    String problem = checkUnicode("id", id);
    problem = problem != null ? problem : checkOrderKey(ordered.key());
    return problem != null ? problem : checkText("id", ordered.name(), ID_BYTES_MAX);
  }

  public static @Nullable String checkOrderKey(String key) {
    return checkText("order_key", key, OrderedId.KEY_BYTES_MAX);
  }

  public static @Nullable String checkName(String field, String name) {
    return name.equals("*") ? field + " must not be *" : checkText(field, name, NAME_BYTES_MAX);
  }

  public static @Nullable String checkTenant(String tenant) {
    return checkText("tenant", tenant, NAME_BYTES_MAX);
  }

  public static @Nullable String checkRange(String field, long value, long min, long max) {
    return value < min || value > max
        ? field + " must be from " + min + " to " + max + ", got " + value
        : null;
  }

  /**
   * For a name that selects types or queues. One that looks like a pattern would match nothing, and
   * nobody would notice.
   */
  public static @Nullable String checkExactName(String field, String name) {
    String problem = checkName(field, name);
    return problem == null && name.indexOf('*') >= 0 && WILDCARD.matcher(name).find()
        ? field + " must be an exact name, as there are no patterns, but is " + name
        : problem;
  }

  /** Catches a time of this century that is counted in another unit than milliseconds. */
  public static @Nullable String checkTime(String field, long millis) {
    long perSecond = 1;
    for (String unit : TIME_UNITS) {
      long seconds = millis / perSecond;
      if (perSecond != 1_000 && seconds >= CENTURY_START_SECONDS && seconds < CENTURY_END_SECONDS) {
        return field + " must be in milliseconds since 1970, but " + millis + " looks like " + unit;
      }
      perSecond *= 1_000;
    }
    return checkRange(field, millis, 0, Long.MAX_VALUE);
  }

  /** Encoding turns half a surrogate pair into '?', which would change the text unnoticed. */
  public static @Nullable String checkUnicode(String field, String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.charCount(text.codePointAt(i++)) == 1) {
        return field + " must be valid Unicode, but has half a surrogate pair";
      }
    }
    return null;
  }

  /** The same, for names and their values. */
  public static @Nullable String checkUnicode(String field, Map<String, String> entries) {
    for (Map.Entry<String, String> entry : entries.entrySet()) {
      String problem = checkUnicode(field, entry.getKey() + " " + entry.getValue());
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  public static @Nullable String check(NewJob job) {
    String problem = checkId(job.id());
    if (problem == null) {
      problem = checkName("queue", job.queue());
    }
    if (problem == null) {
      problem = checkName("type", job.type());
    }
    String tenant = job.tenant();
    if (problem == null && tenant != null) {
      problem = checkTenant(tenant);
    }
    if (problem != null) {
      return problem;
    }
    if (job.runsAgain() && OrderedId.isOne(job.id())) {
      return "if_running cannot be combined with an order_key";
    }
    problem = job.awaits() == null && job.maxDelayMillis() == null ? null : checkWaiting(job);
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
    if (job.expiresInMillis() < 0 || job.expiresInMillis() > DELAY_MILLIS_MAX) {
      return checkRange("expires_in_ms", job.expiresInMillis(), 1, DELAY_MILLIS_MAX);
    }
    problem = checkRange("delay_ms", job.delayMillis(), 0, DELAY_MILLIS_MAX);
    if (problem == null && job.dueAtMillis() != 0) {
      problem = checkTime("due_at_ms", job.dueAtMillis());
    }
    if (problem != null) {
      return problem;
    }
    return job.headers().isEmpty()
        ? null
        : checkHeaders(job.headers(), Math.max(job.payload().length, job.plainBytes()));
  }

  /**
   * For a job that may have been moved to a dead-letter queue. It may have been full before, so the
   * headers that a move adds do not count.
   */
  public static @Nullable String checkMoved(NewJob job) {
    if (!job.headers().containsKey(SqsMessage.MOVED_HEADER)) {
      return check(job);
    }
    Map<String, String> own = new HashMap<>(job.headers());
    List.of(SqsMessage.ID_HEADER, SqsMessage.RECEIVES_HEADER, SqsMessage.MOVED_HEADER)
        .forEach(own::remove);
    return bytesOf(job.headers()) - bytesOf(own) > MOVE_HEADER_BYTES_MAX
        ? check(job)
        : check(job.withContent(own, job.payload(), job.plainBytes()));
  }

  private static @Nullable String checkWaiting(NewJob job) {
    if (job.maxDelayMillis() != null && !job.runsAgain()) {
      return "max_delay_ms goes only with if_running";
    }
    if (job.awaits() == null) {
      return checkRange(
          "max_delay_ms", Objects.requireNonNull(job.maxDelayMillis()), 0, DELAY_MILLIS_MAX);
    }
    return job.runsAgain() || OrderedId.isOne(job.id())
        ? "parts cannot be combined with if_running or an order_key"
        : job.awaits().check();
  }

  /** For the jobs that a completion enqueues. Their IDs are left to the shard. */
  public static @Nullable String checkFollowUps(List<NewJob> jobs) {
    if (jobs.size() > FOLLOW_UPS_MAX) {
      return "enqueue must have at most " + FOLLOW_UPS_MAX + " jobs, got " + jobs.size();
    }
    long bytes = 0;
    for (int i = 0; i < jobs.size(); i++) {
      NewJob job = jobs.get(i);
      String problem =
          !job.id().isEmpty() || job.runsAgain() || job.sqs() != null
              ? "a follow-up takes no id, order_key, batch or if_running"
              : check(job.withId("-"));
      if (problem != null) {
        return "enqueue[" + i + "]: " + problem;
      }
      bytes += bytesOf(job.headers()) + Math.max(job.payload().length, job.plainBytes());
    }
    return bytes > PAYLOAD_BYTES_MAX
        ? "enqueue must have at most "
            + PAYLOAD_BYTES_MAX
            + " bytes of payloads and headers, got "
            + bytes
        : null;
  }

  public static @Nullable String check(Outcome outcome) {
    if (outcome.action() == Outcome.Action.EXPIRE) {
      return "action must not be EXPIRE, which only the server decides";
    }
    if (outcome.result() != null && outcome.action() != Outcome.Action.COMPLETE) {
      return "result goes only with the action complete";
    }
    if (outcome.resultBytes() > RESULT_BYTES_MAX) {
      return checkResult(outcome.resultBytes());
    }
    if (outcome.millis() == Outcome.BY_POLICY) {
      return null;
    }
    return outcome.action() == Outcome.Action.EXTEND
        ? checkRange("lease_ms", outcome.millis(), 0, LEASE_MILLIS_MAX)
        : checkRange("retry_in_ms", outcome.millis(), 0, DELAY_MILLIS_MAX);
  }

  public static @Nullable String checkResult(int bytes) {
    return bytes > RESULT_BYTES_MAX
        ? "result must be at most " + RESULT_BYTES_MAX + " bytes, got " + bytes
        : null;
  }

  /** Whether these headers may go with any payload, in any cluster format. */
  public static boolean fitAnyJob(Map<String, String> headers) {
    return checkHeaders(headers, PAYLOAD_BYTES_MAX) == null;
  }

  public static boolean areLarge(Map<String, String> headers) {
    return bytesOf(headers) > HEADER_BYTES_MAX;
  }

  static long bytesOf(Map<String, String> headers) {
    if (headers.isEmpty()) {
      return 0;
    }
    long bytes = 0;
    for (Map.Entry<String, String> header : headers.entrySet()) {
      bytes += ByteBufUtil.utf8Bytes(header.getKey()) + ByteBufUtil.utf8Bytes(header.getValue());
    }
    return bytes;
  }

  private static @Nullable String checkHeaders(Map<String, String> headers, int payloadBytes) {
    if (headers.size() > HEADERS_MAX) {
      return "headers must be at most " + HEADERS_MAX + ", got " + headers.size();
    }
    long bytes = bytesOf(headers) + payloadBytes;
    int bytesMax = PAYLOAD_BYTES_MAX + HEADER_BYTES_MAX;
    return bytes > bytesMax
        ? "headers and payload together must be at most " + bytesMax + " bytes, got " + bytes
        : checkUnicode("headers", headers);
  }

  private static @Nullable String checkText(String field, String text, int bytesMax) {
    int bytes = ByteBufUtil.utf8Bytes(text);
    if (bytes < 1 || bytes > bytesMax) {
      return field + " must be 1 to " + bytesMax + " bytes of UTF-8, got " + bytes;
    }
    return checkUnicode(field, text);
  }
}
