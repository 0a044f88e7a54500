package io.tidewater.gateway.json;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads a job as a producer writes it: one item of an HTTP batch, or one line of JSON Lines. */
public final class JobReader {
  public static final String DEFAULT_QUEUE = "default";

  private static final byte[] NO_PAYLOAD = {};

  /** Far past the limit on a job's headers, which gives the job a result of its own. */
  private static final int HEADERS_READ_MAX = 256;

  /**
   * A well-formed record.
   *
   * @param job its ID is {@linkplain OrderedId#isUnnamed unnamed} if the record has none
   * @param problem why it is not a valid job, naming the field, or null
   * @param count set if the record is no job, but gives a batch its count
   */
  public record Item(NewJob job, @Nullable String problem, @Nullable Count count) {
    public Item(NewJob job, @Nullable String problem) {
      this(job, problem, null);
    }
  }

  /** A record with only {@code batch} and {@code parts}. */
  public record Count(String batch, int parts) {}

  private final String defaultQueue;
  private final @Nullable String defaultType;
  private final UnaryOperator<Map<String, String>> withDefaults;
  private final long defaultDelayMillis;
  private final Standing defaultStanding;
  private final @Nullable String defaultOrderKey;

  /** The headers are a request's trace context, which a job takes whole, and only if it fits. */
  public JobReader(String defaultQueue, @Nullable String defaultType, Map<String, String> trace) {
    this(
        defaultQueue,
        defaultType,
        own -> {
          boolean lacksIt = Collections.disjoint(own.keySet(), trace.keySet());
          Map<String, String> all = lacksIt ? over(own, trace) : own;
          return all.size() == own.size() || Limits.fitAnyJob(all) ? all : own;
        },
        0,
        new Standing(null, Priority.NORMAL),
        null);
  }

  /** The defaults stand in for what a record leaves out. */
  public JobReader(
      String defaultQueue,
      @Nullable String defaultType,
      Map<String, String> defaultHeaders,
      long defaultDelayMillis,
      Standing defaultStanding,
      @Nullable String defaultOrderKey) {
    this(
        defaultQueue,
        defaultType,
        own -> over(own, defaultHeaders),
        defaultDelayMillis,
        defaultStanding,
        defaultOrderKey);
  }

  private JobReader(
      String defaultQueue,
      @Nullable String defaultType,
      UnaryOperator<Map<String, String>> withDefaults,
      long defaultDelayMillis,
      Standing defaultStanding,
      @Nullable String defaultOrderKey) {
    this.defaultOrderKey = defaultOrderKey;
    this.defaultStanding = defaultStanding;
    this.defaultQueue = defaultQueue;
    this.defaultType = defaultType;
    this.withDefaults = withDefaults;
    this.defaultDelayMillis = defaultDelayMillis;
  }

  /**
   * Throws {@link BadJsonException} for bad syntax, an unknown field or a value of a wrong kind.
   */
  public Item read(byte[] json) {
    return JsonInput.read(json, json.length, this::read);
  }

  public Item read(JsonInput in) {
    String id = null;
    String orderKey = defaultOrderKey;
    String queue = defaultQueue;
    String type = defaultType;
    Long delayMillis = null;
    long dueAtMillis = 0;
    long expiresInMillis = 0;
    boolean runsAgain = false;
    String tenant = defaultStanding.tenant();
    Priority priority = defaultStanding.priority();
    Map<String, String> headers = Map.of();
    byte[] payload = NO_PAYLOAD;
    String payloadField = null;
    Long maxDelayMillis = null;
    var batch = new BatchFields();
    String problem = null;
    int fields = 0;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      fields++;
      switch (field) {
        case "id" -> id = in.string();
        case "order_key" -> orderKey = in.string();
        case "queue" -> queue = in.string();
        case "type" -> type = in.string();
        // The time until a deadline is negative once that has passed.
        case "delay_ms" -> delayMillis = Math.max(0, in.integer());
        case "due_at_ms" -> dueAtMillis = in.integer();
        case "max_delay_ms" -> maxDelayMillis = in.integer();
        case "expires_in_ms" -> {
          expiresInMillis = in.integer();
          problem = expiresInMillis == 0 ? "expires_in_ms must be at least 1" : problem;
        }
        case "if_running" -> {
          runsAgain = in.string().equals("run_again");
          problem = runsAgain ? problem : "if_running must be run_again, or be left out";
        }
        case "tenant" -> tenant = in.string();
        case "priority" -> {
          Priority given = Priority.ofWord(in.string());
          priority = requireNonNullElse(given, priority);
          problem = given != null ? problem : "priority must be high, normal or low";
        }
        case "headers" -> headers = in.map(HEADERS_READ_MAX, JsonInput::string);
        case "payload", "payload_base64" -> {
          boolean text = field.equals("payload");
          boolean overlong = in.isOverlongString();
          byte[] bytes = overlong ? null : text ? in.utf8() : decodeBase64(in.string());
          if (payloadField != null) {
            problem = "payload and payload_base64 must not both be given";
          } else if (overlong) {
            problem = "payload must be at most " + Limits.PAYLOAD_BYTES_MAX + " bytes";
          } else if (bytes == null) {
            problem =
                text
                    ? "payload must be valid Unicode; use payload_base64 for other bytes"
                    : "payload_base64 must be Base64";
          } else {
            payload = bytes;
          }
          payloadField = field;
        }
        default -> {
          if (!batch.read(field, in)) {
            throw in.unknownField();
          }
        }
      }
    }
    String given = requireNonNullElse(id, "");
    String badKey = OrderedId.check(orderKey, given);
    problem = problem != null ? problem : badKey;
    NewJob job =
        new NewJob(
            badKey == null ? OrderedId.whole(orderKey, given) : given,
            queue,
            requireNonNullElse(type, ""),
            requireNonNullElse(delayMillis, dueAtMillis == 0 ? defaultDelayMillis : 0),
            dueAtMillis,
            withDefaults.apply(headers),
            payload,
            0,
            expiresInMillis,
            runsAgain,
            Standing.of(tenant, priority),
            null,
            null,
            maxDelayMillis);
    problem = problem != null ? problem : batch.check(id != null || orderKey != null);
    if (problem == null) {
      job = batch.addTo(job);
      problem =
          type == null
              ? "type is required"
              : check(job, id != null || !OrderedId.isUnnamed(job.id()));
    }
    return new Item(job, problem, fields == 2 ? batch.count() : null);
  }

  private static @Nullable String check(NewJob job, boolean hasId) {
    // An ID that is still to be generated will be a valid one.
    return Limits.check(hasId ? job : job.withId(job.id() + "-"));
  }

  private static Map<String, String> over(Map<String, String> own, Map<String, String> defaults) {
    if (own.isEmpty() || defaults.isEmpty()) {
      return own.isEmpty() ? defaults : own;
    }
    Map<String, String> all = new LinkedHashMap<>(own);
    defaults.forEach(all::putIfAbsent);
    return all;
  }

  public static byte @Nullable [] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
