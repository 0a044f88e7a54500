package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;

/**
 * A failed read of the index. It counts as damage only if it fails again in the node's next life.
 */
final class Unreadable {
  private static final String PREFIX = "a read of the index failed: ";

  private Unreadable() {}

  static DamagedIndexException of(String message) {
    return new DamagedIndexException(PREFIX + message);
  }

  static DamagedIndexException ofBlob(String message) {
    return new DamagedIndexException.InBlob(PREFIX + message);
  }

  /** In one of RocksDB's messages. */
  static boolean isNamedIn(String message) {
    return message.contains("While pread") || message.contains("While reading file");
  }

  static boolean isCauseOf(DamagedIndexException damage) {
    return String.valueOf(damage.getMessage()).startsWith(PREFIX);
  }
}
