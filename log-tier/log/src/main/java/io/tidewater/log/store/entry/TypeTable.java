package io.tidewater.log.store.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.TypeName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows by type, for look-ups that every job makes. Among thousands of types each object on the way
 * is a cache miss, and a map by {@link TypeName} has eight where this has three.
 */
public final class TypeTable<R extends TypeTable.Row> {
  private static final int BUCKETS_MIN = 8;

  /** What the table keeps of a row. */
  public abstract static class Row {
    private final TypeName name;
    private final byte[] utf8;
    private final int queueBytes;
    private final Priority priority;
    private final long hash;
    private @Nullable Row next;

    protected Row(TypeName name) {
      this.name = name;
      byte[] queue = name.queue().getBytes(UTF_8);
      byte[] type = name.type().getBytes(UTF_8);
      utf8 = ByteBuffer.allocate(queue.length + type.length).put(queue).put(type).array();
      queueBytes = queue.length;
      priority = name.priority();
      hash = hashOf(queue, type);
    }

    public final TypeName name() {
      return name;
    }

    private boolean isFor(byte[] queue, byte[] type, Priority wanted) {
      return priority == wanted
          && Arrays.equals(utf8, 0, queueBytes, queue, 0, queue.length)
          && Arrays.equals(utf8, queueBytes, utf8.length, type, 0, type.length);
    }
  }

  private @Nullable Row[] buckets = new Row[BUCKETS_MIN];
  private final List<R> oldestFirst = new ArrayList<>();
  private final Function<TypeName, R> newRow;

  public TypeTable(Function<TypeName, R> newRow) {
    this.newRow = newRow;
  }

  /** That of the whole type, whichever of its lanes is named. */
  public R rowOf(TypeName name) {
    return rowOf(name.queue().getBytes(UTF_8), name.type().getBytes(UTF_8), Priority.NORMAL);
  }

  /** Adds the row if it is missing. */
  @SuppressWarnings("unchecked") // Every row came from newRow.
  public R rowOf(byte[] queue, byte[] type, Priority priority) {
    long hash = hashOf(queue, type);
    for (Row row = buckets[bucketOf(hash)]; row != null; row = row.next) {
      if (row.hash == hash && row.isFor(queue, type, priority)) {
        return (R) row;
      }
    }
    // A name that all of a queue's types share stays in the cache.
    String queueName = new String(queue, UTF_8).intern();
    R added = newRow.apply(new TypeName(queueName, new String(type, UTF_8)).at(priority));
    oldestFirst.add(added);
    if (2 * size() > buckets.length) {
      relinkAll();
    } else {
      link(added);
    }
    return added;
  }

  public int size() {
    return oldestFirst.size();
  }

  public List<R> rows() {
    return Collections.unmodifiableList(oldestFirst);
  }

  public void forEach(Consumer<R> visitor) {
    oldestFirst.forEach(visitor);
  }

  /** Asks once about each row, the oldest first. */
  public void removeIf(Predicate<R> test) {
    oldestFirst.removeIf(test);
    relinkAll();
  }

  private void relinkAll() {
    buckets = new Row[Math.max(BUCKETS_MIN, 4 * Integer.highestOneBit(size()))];
    oldestFirst.forEach(this::link);
  }

  private void link(Row row) {
    row.next = buckets[bucketOf(row.hash)];
    buckets[bucketOf(row.hash)] = row;
  }

  private int bucketOf(long hash) {
    return (int) hash & (buckets.length - 1);
  }

  /** Swapped names share it, which gives the chains of equal hashes something to be tested by. */
  private static long hashOf(byte[] queue, byte[] type) {
    return JobKey.hashOf(queue) + JobKey.hashOf(type);
  }
}
