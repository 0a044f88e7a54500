package io.tidewater.log.store.lines;

import io.tidewater.log.store.ids.IdFilter;
import io.tidewater.log.store.index.Columns;
import io.tidewater.platform.Index;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The places of the keyed jobs of a range of sequence numbers. It is written once, and lists
 * finished jobs too until a merge replaces it. Its blob has blocks of places, and then a filter of
 * its lines. Any thread may read it, and reads block.
 */
public final class LineTable {
  private static final int PLACES_PER_BLOCK = 128;
  private static final int LINES_PER_FILTER_WORD = 4;

  private static final int QUEUE = 0;
  private static final int KEY = 1;
  private static final int SEQUENCE = 2;

  /** Only fences have this column. */
  private static final int END = 3;

  /**
   * Its row in the index.
   *
   * @param fences each block's last place, and where it ends in the blob
   * @param inUse false once it has been replaced
   */
  public record Row(
      long id, long first, long last, int places, int lines, byte[] fences, boolean inUse) {
    Row outOfUse() {
      return new Row(id, first, last, places, lines, fences, false);
    }
  }

  /** Takes places in order. */
  static final class Builder {
    private final ByteArrayOutputStream blob = new ByteArrayOutputStream();
    private final List<Place> block = new ArrayList<>();
    private final List<Place> lasts = new ArrayList<>();
    private final List<Integer> ends = new ArrayList<>();
    private final LongArrayList fingerprints = new LongArrayList();
    private @Nullable Line line;
    private long first = Long.MAX_VALUE;
    private long last;
    private int places;

    void add(Place place) {
      if (!place.line().equals(line)) {
        line = place.line();
        fingerprints.addLong(line.fingerprint());
      }
      first = Math.min(first, place.sequence());
      last = Math.max(last, place.sequence());
      places++;
      block.add(place);
      if (block.size() == PLACES_PER_BLOCK) {
        endBlock();
      }
    }

    boolean isEmpty() {
      return places == 0;
    }

    private void endBlock() {
      if (!block.isEmpty()) {
        blob.writeBytes(Columns.encode(columnsOf(block).toArray(long[][]::new)));
        lasts.add(block.getLast());
        ends.add(blob.size());
        block.clear();
      }
    }

    private static List<long[]> columnsOf(List<Place> places) {
      List<long[]> columns = new ArrayList<>();
      for (ToLongFunction<Place> cell :
          List.<ToLongFunction<Place>>of(
              place -> place.line().queue(), place -> place.line().key(), Place::sequence)) {
        columns.add(places.stream().mapToLong(cell).toArray());
      }
      return columns;
    }

    Row finish(long id, byte[] blobKey, List<Index.Change> changes) {
      endBlock();
      long[] words = new long[filterWordsFor(fingerprints.size())];
      fingerprints.forEachOrderedLong(
          each -> words[IdFilter.wordOf(each, words.length)] |= IdFilter.bitsOf(each));
      ByteBuffer filter = ByteBuffer.allocate(Long.BYTES * words.length);
      filter.asLongBuffer().put(words);
      blob.writeBytes(filter.array());
      changes.add(new Index.PutBlob(blobKey, blob.toByteArray()));
      List<long[]> fences = columnsOf(lasts);
      fences.add(ends.stream().mapToLong(Integer::longValue).toArray());
      byte[] encoded = Columns.encode(fences.toArray(long[][]::new));
      return new Row(id, first, last, places, fingerprints.size(), encoded, true);
    }
  }

  /** Goes through the places in order, with one block in memory. */
  final class Cursor {
    private int block = -1;
    private @Nullable Columns cells;
    private int at;
    private @Nullable Place place;

    /** Null after the last. */
    @Nullable Place place() {
      return place;
    }

    /** To the first place that is not before this one. */
    Cursor seek(Place from) throws IOException {
      enter(search(fences, from));
      return moveTo(cells == null ? 0 : search(cells, from));
    }

    void advance() throws IOException {
      if (at + 1 < Objects.requireNonNull(cells).rows()) {
        moveTo(at + 1);
      } else {
        enter(block + 1);
        moveTo(0);
      }
    }

    private void enter(int number) throws IOException {
      if (number != block) {
        block = number;
        cells =
            block == fences.rows()
                ? null
                : new Columns(read(startOf(block), startOf(block + 1)), END);
      }
    }

    private Cursor moveTo(int row) {
      at = row;
      place = cells == null ? null : placeAt(cells, row);
      return this;
    }
  }

  private final Index index;
  private final byte[] blobKey;
  private final Row row;
  private final Columns fences;

  LineTable(Index index, byte[] blobKey, Row row) {
    this.index = index;
    this.blobKey = blobKey;
    this.row = row;
    fences = new Columns(row.fences(), END + 1);
  }

  public Row row() {
    return row;
  }

  Cursor from(Place place) throws IOException {
    return new Cursor().seek(place);
  }

  int filterWords() {
    return filterWordsFor(row.lines());
  }

  IdFilter readFilter(int folds) throws IOException {
    IdFilter filter = new IdFilter(filterWords(), folds);
    ByteBuffer in = ByteBuffer.wrap(read(startOf(fences.rows()), sizeBytes()));
    for (int word = 0; in.hasRemaining(); word++) {
      filter.add(word, in.getLong());
    }
    return filter;
  }

  /** Reads all of it, for the index to check it, and returns its size. */
  public long verify() throws IOException {
    for (int from = 0, step = 256 << 10; from < sizeBytes(); from += step) {
      var _ = read(from, Math.min(sizeBytes(), from + step));
    }
    return sizeBytes();
  }

  private int sizeBytes() {
    return startOf(fences.rows()) + Long.BYTES * filterWords();
  }

  /** It is rounded up, so that the filter can be halved many times. */
  private static int filterWordsFor(int lines) {
    int words = Math.ceilDiv(lines, LINES_PER_FILTER_WORD);
    int unit = Math.max(1, Integer.highestOneBit(words) / 16);
    return Math.ceilDiv(words, unit) * unit;
  }

  private int startOf(int block) {
    return block == 0 ? 0 : (int) fences.get(END, block - 1);
  }

  private byte[] read(int from, int to) throws IOException {
    return Objects.requireNonNull(index.read(blobKey, from, to));
  }

  private static Place placeAt(Columns cells, int row) {
    return new Place(
        new Line(cells.get(QUEUE, row), cells.get(KEY, row)), cells.get(SEQUENCE, row));
  }

  private static int search(Columns cells, Place from) {
    return Columns.search(cells.rows(), row -> placeAt(cells, row).compareTo(from), 0);
  }
}
