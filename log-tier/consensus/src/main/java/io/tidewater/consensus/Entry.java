package io.tidewater.consensus;

/** An entry of a group's log. Its index follows from where it stands. */
public record Entry(long term, Kind kind, byte[] data) {
  static final byte[] NO_DATA = new byte[0];

  /** The order is part of the disk format. */
  public enum Kind {
    PROPOSAL,
    /** Says nothing. Committing it opens a term or readmits a replica. */
    MARKER,
    MEMBERSHIP
  }
}
