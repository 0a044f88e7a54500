package io.tidewater.platform;

import java.io.IOException;

/** The file system has no room for a write. */
public final class DiskFullException extends IOException {
  public DiskFullException(String message) {
    super(message);
  }
}
