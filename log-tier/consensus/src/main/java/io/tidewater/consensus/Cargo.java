package io.tidewater.consensus;

/**
 * Tells the entries that add to what a machine must keep from those that it always has room for.
 */
public interface Cargo {
  /** For a machine whose state stays small. */
  Cargo NONE =
      new Cargo() {
        @Override
        public boolean isIn(byte[] proposal) {
          return false;
        }

        @Override
        public boolean hasRoom() {
          return true;
        }
      };

  boolean isIn(byte[] proposal);

  /** Whether the machine could take more, and still checkpoint all that the log holds. */
  boolean hasRoom();
}
