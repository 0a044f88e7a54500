package io.tidewater.consensus;

/**
 * Tells the entries that add to what a machine must keep from those that it always has room for.
 */
public interface SpaceAdmission {
  /** For a machine whose state stays small. */
  SpaceAdmission NONE =
      new SpaceAdmission() {
        @Override
        public boolean needsSpace(byte[] proposal) {
          return false;
        }

        @Override
        public boolean hasRoom() {
          return true;
        }
      };

  boolean needsSpace(byte[] proposal);

  /** Whether the machine could take more, and still checkpoint all that the log holds. */
  boolean hasRoom();

  /**
   * How much a machine that is out of {@link Room} has used of the reserve for work that drains it:
   * from 0 to 1, or infinite if it cannot take even what frees as much.
   */
  default double reserveUsed() {
    return 0;
  }
}
