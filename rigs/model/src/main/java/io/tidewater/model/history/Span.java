package io.tidewater.model.history;

/** A time that is known only to lie between two others, in milliseconds. Both ends count. */
public record Span(long from, long to) {
  /** Far enough from overflow to be added to. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  public static final Span LONG_AGO = new Span(0, 0);

  public Span plus(long millis) {
    return new Span(from + millis, to + millis);
  }

  public Span orLater(Span other) {
    return new Span(Math.max(from, other.from), Math.max(to, other.to));
  }

  public boolean overlaps(Span other) {
    return from <= other.to && other.from <= to;
  }

  public boolean mayBeBy(Span other) {
    return from <= other.to;
  }

  public boolean mayBeAfter(Span other) {
    return to > other.from;
  }

  /** Only the last digits, which are enough to tell the times of one script apart. */
  @Override
  public String toString() {
    return from % 10_000_000 + ".." + to % 10_000_000;
  }
}
