package io.tidewater.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets an index prove that it has no hole. Write n adds a row numbered n, and deletes row n - 1. A
 * write that is lost while a later one survives thus leaves a row behind. The first write also adds
 * row 0, which stays, so that its own loss shows too.
 */
public final class WriteChain {
  /** No shard has this number, so its keys are free. */
  private static final int PREFIX = -1;

  /** An atomic write of rows. */
  public interface Writer {
    void write(List<Index.Change> changes) throws IOException;
  }

  private long last;

  private WriteChain(long last) {
    this.last = last;
  }

  /** Goes on from where an index stands. An index with a hole counts as damaged. */
  public static WriteChain verify(Index index) throws IOException {
    List<Long> links = new ArrayList<>();
    index.scan(
        firstKey(),
        keyOf(Long.MAX_VALUE),
        row -> links.add(ByteBuffer.wrap(row.key()).getLong(Integer.BYTES)));
    if (!links.isEmpty() && (links.size() != 2 || links.getFirst() != 0)) {
      throw new DamagedIndexException(
          "the index has lost a write, and kept later ones: its chain has the rows " + links);
    }
    return new WriteChain(links.isEmpty() ? 0 : links.getLast());
  }

  /** The chain's rows have this key and the later ones. */
  public static byte[] firstKey() {
    return keyOf(0);
  }

  /** A write that fails leaves its number to the next, whether or not it took effect. */
  public synchronized void write(List<Index.Change> changes, Writer writer) throws IOException {
    List<Index.Change> linked = new ArrayList<>(changes);
    linked.add(last == 0 ? new Index.Put(keyOf(0), new byte[0]) : new Index.Delete(keyOf(last)));
    linked.add(new Index.Put(keyOf(last + 1), new byte[0]));
    writer.write(linked);
    last++;
  }

  private static byte[] keyOf(long link) {
    return ByteBuffer.allocate(Integer.BYTES + Long.BYTES).putInt(PREFIX).putLong(link).array();
  }
}
