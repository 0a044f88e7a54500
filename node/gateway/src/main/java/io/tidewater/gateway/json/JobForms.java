package io.tidewater.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Priority;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Jobs and enqueue results as JSON. */
public final class JobForms {
  /** A reply with several jobs stays within this. One job alone may grow to a little over 6 MiB. */
  private static final long LISTING_BYTES_MAX = 8 << 20;

  private static final int ESCAPE_BYTES = 6;

  private JobForms() {}

  /** How many of the first fit one reply, once JSON has escaped them. At least one does. */
  public static <T> int countThatFit(List<T> items, Function<T, Job> jobOf, long roomBytes) {
    long bytes = 0;
    for (int i = 0; i < items.size(); i++) {
      bytes += jsonBytesOf(jobOf.apply(items.get(i)));
      if (bytes > Math.min(roomBytes, LISTING_BYTES_MAX) && i > 0) {
        return i;
      }
    }
    return items.size();
  }

  /** About what it takes, as text or as Base64. */
  private static long jsonBytesOf(Job job) {
    long asText = job.payload().length;
    for (byte each : job.payload()) {
      asText +=
          (each >= 0 && each < ' ') ? ESCAPE_BYTES - 1 : (each == '"' || each == '\\') ? 1 : 0;
    }
    long rest = (long) job.weightBytes() - job.payload().length;
    return ESCAPE_BYTES * rest + Math.max(asText, job.payload().length * 4L / 3);
  }

  public static JsonObject of(Delivery delivery) {
    return out -> {
      writeJob(out, delivery.job());
      out.writeStringProperty("key", delivery.lease().key().toString());
      out.writeNumberProperty("attempt", delivery.lease().attempt());
      out.writeStringProperty("lease", delivery.lease().toString());
      out.writeNumberProperty("lease_ms", delivery.leaseMillis());
      out.writeNumberProperty("max_run_ms", delivery.maxRunMillis());
      if (Boolean.TRUE.equals(delivery.expires())) {
        out.writeBooleanProperty("expires", true);
      }
      if (delivery.turnMillis() != null) {
        out.writeNumberProperty("turn_ms", delivery.turnMillis());
        out.writeNumberProperty("dispatcher", delivery.lease().dispatcher());
      }
    };
  }

  /** With its time to start in, if it has one. */
  public static JsonObject withDeadline(Delivery delivery) {
    Long within = delivery.startWithinMillis();
    return within == null
        ? of(delivery)
        : of(delivery).and(out -> out.writeNumberProperty("start_within_ms", within));
  }

  public static JsonObject ofCancelled(JobView view) {
    return out -> {
      writeJob(out, view.job());
      out.writeStringProperty("key", view.key().toString());
      out.writeStringProperty("state", "cancelled");
      out.writeNumberProperty("attempts", view.attempts());
    };
  }

  public static JsonObject of(JobView view) {
    return out -> {
      if (view.end() == null) {
        writeJob(out, view.job());
      } else {
        writeHead(out, view.job());
        writeTimes(out, view.job());
      }
      out.writeStringProperty("key", view.key().toString());
      out.writeStringProperty("state", stateOf(view));
      if (view.behind() != null && !view.behind().isEmpty()) {
        out.writeStringProperty("behind", view.behind());
      }
      out.writeNumberProperty("attempts", view.attempts());
      if (view.atMillis() > 0) {
        out.writeNumberProperty(timeFieldOf(view.state()), view.atMillis());
      }
      if (!view.lastError().isEmpty()) {
        out.writeStringProperty("error", view.lastError());
      }
      if (view.end() != null) {
        writeEnd(out, view.end(), view.atMillis());
      }
    };
  }

  private static void writeEnd(JsonGenerator out, JobView.End end, long finishedAtMillis) {
    if (end.run() != null) {
      out.writeNumberProperty("started_at_ms", finishedAtMillis - end.run().millis());
      out.writeStringProperty("worker", end.run().worker());
    }
    out.writeNumberProperty("kept_until_ms", end.keptUntilMillis());
    if (end.result() != null) {
      writeBytes(out, "result", "result_base64", end.result());
    }
  }

  public static JsonObject of(String id, EnqueueResult result) {
    return out -> {
      // An invalid job that came with no ID was never given one.
      out.writeStringProperty("id", OrderedId.isUnnamed(id) ? null : id);
      out.writeStringProperty("status", wordFor(result.status()));
      if (result.status() == EnqueueResult.Status.DUPLICATE) {
        out.writeStringProperty("queue", result.queue());
        out.writeStringProperty("type", result.type());
      }
      if (result.batch() != null) {
        out.writeStringProperty("batch", result.batch());
      }
      if (!result.message().isEmpty()) {
        out.writeStringProperty("message", result.message());
      }
    };
  }

  public static String stateOf(JobView view) {
    return view.isBlocked() ? "blocked" : wordFor(view.state());
  }

  /** How a constant is spelled in JSON. */
  public static String wordFor(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static boolean isUtf8(byte[] bytes) {
    // Decoding is vectorised, and marks every fault with U+FFFD; the exact check is far slower.
    return new String(bytes, UTF_8).indexOf(0xFFFD) < 0
        || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8);
  }

  private static String timeFieldOf(JobView.State state) {
    return switch (state) {
      case WAITING, DELAYED, DISPATCHED -> "next_attempt_at_ms";
      case LEASED -> "lease_ends_at_ms";
      case AWAITING -> "times_out_at_ms";
      case DEAD -> "died_at_ms";
      case COMPLETED, CANCELLED -> "finished_at_ms";
      case REMEMBERED -> "forgotten_at_ms";
    };
  }

  private static void writeJob(JsonGenerator out, Job job) {
    writeHead(out, job);
    writeContent(out, job.payload(), job.headers());
    writeTimes(out, job);
  }

  private static void writeHead(JsonGenerator out, Job job) {
    out.writeStringProperty("id", job.id());
    String orderKey = OrderedId.keyOf(job.id());
    if (orderKey != null) {
      out.writeStringProperty("order_key", orderKey);
      PolicyForms.writeNumber(out, "sequence", job.sequence(), false);
    }
    out.writeStringProperty("queue", job.queue());
    out.writeStringProperty("type", job.type());
    writeStanding(out, job.tenant(), job.priority());
    BatchFields.write(out, job);
  }

  private static void writeTimes(JsonGenerator out, Job job) {
    out.writeNumberProperty("enqueued_at_ms", job.enqueuedAtMillis());
    out.writeNumberProperty("due_at_ms", job.dueAtMillis());
    PolicyForms.writeNumber(out, "expires_in_ms", job.expiresInMillis(), false);
  }

  /** As {@link JobReader} reads it, for a job that has no ID and no due time yet. */
  static JsonObject ofTemplate(NewJob job) {
    return out -> {
      out.writeStringProperty("queue", job.queue());
      out.writeStringProperty("type", job.type());
      if (job.standing() != null) {
        writeStanding(out, job.tenant(), job.priority());
      }
      writeContent(out, job.payload(), job.headers());
      if (job.expiresInMillis() > 0) {
        out.writeNumberProperty("expires_in_ms", job.expiresInMillis());
      }
      if (job.delayMillis() > 0) {
        out.writeNumberProperty("delay_ms", job.delayMillis());
      }
    };
  }

  private static void writeStanding(JsonGenerator out, @Nullable String tenant, Priority priority) {
    if (tenant != null) {
      out.writeStringProperty("tenant", tenant);
    }
    out.writeStringProperty("priority", priority.word());
  }

  private static void writeBytes(JsonGenerator out, String asText, String asBase64, byte[] bytes) {
    if (isUtf8(bytes)) {
      out.writeName(asText);
      out.writeUTF8String(bytes, 0, bytes.length);
    } else {
      byte[] base64 = Base64.getEncoder().encode(bytes);
      out.writeName(asBase64);
      out.writeRawUTF8String(base64, 0, base64.length);
    }
  }

  private static void writeContent(JsonGenerator out, byte[] payload, Map<String, String> headers) {
    writeBytes(out, "payload", "payload_base64", payload);
    if (!headers.isEmpty()) {
      out.writeObjectPropertyStart("headers");
      headers.forEach(out::writeStringProperty);
      out.writeEndObject();
    }
  }
}
