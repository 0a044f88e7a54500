package io.tidewater.log.store.lines;

/** A job's place in its line. Tables are in this order. */
public record Place(Line line, long sequence) implements Comparable<Place> {
  public static final Place FIRST = new Place(new Line(0, 0), 0);

  static Place after(Line line) {
    return new Place(line, Long.MAX_VALUE);
  }

  @Override
  public int compareTo(Place other) {
    int byLine = line.compareTo(other.line);
    return byLine != 0 ? byLine : Long.compare(sequence, other.sequence);
  }
}
