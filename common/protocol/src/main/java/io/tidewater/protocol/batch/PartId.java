package io.tidewater.protocol.batch;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.MadeId;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The ID of a part, which is all that makes a job one. */
public record PartId(BatchHandle batch, int part) {
  /** Null for the ID of any other job. */
  public static @Nullable PartId parse(String id) {
    return parse(id, BatchHandle::parse);
  }

  /** For many IDs, most of which have the same handles. */
  public static @Nullable PartId parse(String id, Function<String, @Nullable BatchHandle> handles) {
    String body = MadeId.bodyOfPart(id);
    int dot = body == null ? -1 : body.indexOf('.');
    if (body == null || dot < 0) {
      return null;
    }
    BatchHandle batch = handles.apply(body.substring(0, dot));
    try {
      int part = Integer.parseInt(body, dot + 1, body.length(), 10);
      return batch == null || batch.checkPart(part) != null ? null : new PartId(batch, part);
    } catch (NumberFormatException e) {
      return null;
    }
  }

  /** What is wrong with naming a part so, or null. */
  public static @Nullable String check(String batch, long part) {
    BatchHandle handle = BatchHandle.parse(batch);
    return handle == null ? BatchHandle.MALFORMED : handle.checkPart(part);
  }

  /** Both must pass {@link #check}. */
  public static String of(String batch, int part) {
    return MadeId.ofPart(batch + "." + part);
  }

  /** All that a debt needs of a part whose record has gone. */
  public static Job bareJobOf(BatchHandle batch, int part) {
    return new Job(of(batch.toString(), part), batch.queue(), "part", 0, 0, Map.of(), new byte[0]);
  }
}
