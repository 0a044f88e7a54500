package io.tidewater.client;

import io.tidewater.protocol.WorkerTag;
import java.util.Objects;

/** What a worker is called unless it is given a name. */
final class ProcessName {
  /**
   * Asking the resolver for the host's name may block for seconds, and listings have the address.
   */
  static final String DEFAULT =
      WorkerTag.nameOf(
          Objects.requireNonNullElse(System.getenv("HOSTNAME"), "pid")
              + "-"
              + ProcessHandle.current().pid());

  private ProcessName() {}
}
