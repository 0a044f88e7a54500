package io.tidewater.consensus.state;

/** A place in a group's log, ordered as elections compare the ends of logs. */
public record Position(long term, long index) {
  public static final Position START = new Position(0, 0);
  static final Position UNBOUNDED = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

  public boolean isBefore(Position other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
