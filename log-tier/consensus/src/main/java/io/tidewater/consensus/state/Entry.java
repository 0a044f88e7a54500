package io.tidewater.consensus.state;

/** An entry of a group's log. Its index follows from where it stands. */
public record Entry(long term, Kind kind, byte[] data) {
  /** What an entry takes on disk beside its data. */
  public static final int HEADER_BYTES = 48;

  public static final byte[] NO_DATA = new byte[0];

  /** The order is part of the disk format. */
  public enum Kind {
    PROPOSAL,
    /** Says nothing. Committing it opens a term or readmits a replica. */
    NO_OP,
    MEMBERSHIP
  }
}
