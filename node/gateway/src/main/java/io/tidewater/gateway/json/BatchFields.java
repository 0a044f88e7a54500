package io.tidewater.gateway.json;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The fields of a job that make it a final job, a part, or both. */
final class BatchFields {
  private @Nullable Long parts;
  private boolean isOpen;
  private @Nullable String after;
  private @Nullable Long timeoutMillis;
  private @Nullable String batch;
  private @Nullable Long part;

  /** False if it is none of them. */
  boolean read(String field, JsonInput in) {
    switch (field) {
      case "parts" -> {
        isOpen = in.isString();
        if (isOpen && !in.string().equals("open")) {
          throw in.invalid("must be a number, or \"open\"");
        }
        parts = isOpen ? Awaits.OPEN : in.integer();
      }
      case "after" -> after = in.string();
      case "parts_timeout_ms" -> timeoutMillis = in.integer();
      case "batch" -> batch = in.string();
      case "part" -> part = in.integer();
      default -> {
        return false;
      }
    }
    return true;
  }

  /** What is wrong with them, or null. */
  @Nullable String check(boolean isNamed) {
    if (parts == null && (after != null || timeoutMillis != null)) {
      return (after != null ? "after" : "parts_timeout_ms") + " goes only with parts";
    }
    if (after != null && !after.equals("completed") && !after.equals("finished")) {
      return "after must be completed or finished";
    }
    String problem =
        parts == null || isOpen ? null : Limits.checkRange("parts", parts, 1, Awaits.PARTS_MAX);
    if (problem != null || (batch == null && part == null)) {
      return problem;
    }
    if (batch == null || part == null) {
      return "batch and part go only together";
    }
    return isNamed
        ? "a part takes no id or order_key, as its ID is made from batch and part"
        : PartId.check(batch, part);
  }

  /** What they say if they stand alone, or null. */
  JobReader.@Nullable Count count() {
    return batch == null || parts == null || isOpen || parts < 0 || parts > Awaits.PARTS_MAX
        ? null
        : new JobReader.Count(batch, parts.intValue());
  }

  /** They must pass {@link #check}. */
  NewJob addTo(NewJob job) {
    NewJob named =
        batch == null || part == null ? job : job.withId(PartId.of(batch, part.intValue()));
    return parts == null
        ? named
        : named.waiting(
            new Awaits(
                parts.intValue(),
                "finished".equals(after) ? Awaits.After.FINISHED : Awaits.After.COMPLETED,
                Objects.requireNonNullElse(timeoutMillis, Awaits.TIMEOUT_MILLIS_DEFAULT)),
            job.maxDelayMillis());
  }

  static void write(JsonGenerator out, Job job) {
    PartId id = PartId.parse(job.id());
    if (id != null) {
      out.writeStringProperty("batch", id.batch().toString());
      out.writeNumberProperty("part", id.part());
    }
    Batch own = job.batch();
    if (own != null) {
      Progress progress = own.progress();
      out.writeStringProperty("own_batch", String.valueOf(job.handle()));
      out.writeStringProperty("after", JobForms.wordFor(own.awaits().after()));
      out.writeNumberProperty("parts_timeout_ms", own.awaits().timeoutMillis());
      out.writeObjectPropertyStart("progress");
      PolicyForms.writeNumber(
          out, "parts", progress.isOpen() ? null : (long) progress.parts(), true);
      out.writeNumberProperty("completed", progress.completed());
      out.writeNumberProperty("dead", progress.dead());
      out.writeNumberProperty("cancelled", progress.cancelled());
      out.writeEndObject();
    }
  }
}
