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
}
