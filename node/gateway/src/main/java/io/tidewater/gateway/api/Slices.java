package io.tidewater.gateway.api;

import io.tidewater.gateway.json.JsonInput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A batch's items, a slice at a time. They take several times the memory of their JSON, so the
 * later ones stay in the body until they are wanted.
 */
final class Slices<T> {
  /** Some 10,000 jobs, or 10 MB. */
  static final long TOKENS = 100_000;

  private final String field;
  private final Function<JsonInput, T> reader;
  private final long tokensEach;
  private final int size;

  /** Null once no item needs it. */
  private @Nullable ByteBuffer body;

  private List<T> slice = new ArrayList<>();
  private int taken;
  private int passed;
  private long endsAtToken;

  /** Reads every item, so a malformed request throws before any is applied. */
  Slices(ByteBuffer body, String field, Function<JsonInput, T> reader, long tokensEach) {
    this.body = body;
    this.field = field;
    this.reader = reader;
    this.tokensEach = tokensEach;
    size = readSlice();
  }

  int size() {
    return size;
  }

  boolean hasNext() {
    return taken < size;
  }

  List<T> next() {
    if (slice.isEmpty() && hasNext()) {
      readSlice();
    }
    List<T> next = slice;
    slice = new ArrayList<>();
    taken += next.size();
    body = hasNext() ? body : null;
    return next;
  }

  @SuppressWarnings("ByteBufferBackingArray") // A request's body wraps an array from its start.
  private int readSlice() {
    ByteBuffer json = Objects.requireNonNull(body);
    passed = 0;
    return JsonInput.read(json.array(), json.limit(), in -> BatchForms.read(in, field, this::visit))
        .size();
  }

  /** Returns whether the item is in the slice. */
  private boolean visit(JsonInput in) {
    int index = passed++;
    if (index == taken) {
      endsAtToken = in.tokensRead() + tokensEach;
    }
    boolean wanted = index >= taken && in.tokensRead() < endsAtToken;
    if (wanted) {
      slice.add(reader.apply(in));
    } else if (taken == 0) {
      var _ = reader.apply(in);
    } else {
      in.skip();
    }
    return wanted;
  }
}
