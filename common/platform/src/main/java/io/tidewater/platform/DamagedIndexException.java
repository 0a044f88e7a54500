package io.tidewater.platform;

import java.io.IOException;

/**
 * The index failed a checksum. The node must discard its replicas and fetch them from its peers.
 */
public final class DamagedIndexException extends IOException {
  public DamagedIndexException(String message) {
    super(message);
  }
}
