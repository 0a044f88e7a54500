package io.tidewater.bench.workload;

/** A workload file that cannot be run. The message names the key at fault. */
public final class WorkloadException extends IllegalArgumentException {
  WorkloadException(String message) {
    super(message);
  }
}
