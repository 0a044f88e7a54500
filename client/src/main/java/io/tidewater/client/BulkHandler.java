package io.tidewater.client;

import java.util.List;

/** Runs several jobs of one type in one call, on a thread of its own. */
@FunctionalInterface
public interface BulkHandler {
  /** Like {@link Handler}. Its end counts for each job that has no {@link LeasedJob#setFailure}. */
  void handle(List<LeasedJob> jobs) throws Exception;
}
