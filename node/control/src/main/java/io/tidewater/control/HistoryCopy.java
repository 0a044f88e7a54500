package io.tidewater.control;

import io.tidewater.control.history.Histories;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.History;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the history, which is merged and saved in the background. No job depends on
 * it, so its file is never synced, and a failure to read or write that stops nothing.
 */
final class HistoryCopy {
  private static final int FORMAT = 5;

  private static final Logger LOG = LoggerFactory.getLogger(HistoryCopy.class);
  private static final StoredFile<History> FILE = new StoredFile<>("history", History.class);
  private static final int SHARE_OF_QUOTA = 1_000;
  private static final int UNMERGED_MAX = 16;

  private final Platform platform;
  private final List<History> unmerged = new ArrayList<>();
  private History history = History.EMPTY;
  private boolean merging;
  private boolean saving;

  /** Blocking. */
  HistoryCopy(Platform platform) {
    this.platform = platform;
    try {
      History saved = FILE.read(platform.disk());
      history = saved == null ? history : saved;
    } catch (IOException e) {
      LOG.warn("Cannot read the history: {}", e.getMessage());
    }
  }

  History history() {
    return history;
  }

  /** Whether {@link #history} has all that was added. */
  boolean isSettled() {
    return !merging;
  }

  /** False if it is dropped, as the background is not keeping up. */
  boolean add(History part) {
    if (unmerged.size() >= UNMERGED_MAX) {
      return false;
    }
    if (!part.equals(History.EMPTY)) {
      unmerged.add(part);
      merge();
    }
    return true;
  }

  private void merge() {
    if (merging || unmerged.isEmpty()) {
      return;
    }
    merging = true;
    unmerged.add(history);
    List<History> parts = List.copyOf(unmerged);
    unmerged.clear();
    long nowMillis = platform.clock().wallMillis();
    platform
        .background()
        .run(
            Pool.READ,
            () -> Histories.merge(parts, nowMillis),
            merged -> {
              history = merged;
              merging = false;
              save();
              merge();
            });
  }

  private void save() {
    if (saving) {
      return;
    }
    saving = true;
    History saved = history;
    platform
        .background()
        .run(
            Pool.MAINTENANCE,
            () ->
                FILE.writeUnsynced(
                    platform.disk(), FORMAT, saved, platform.disk().quotaBytes() / SHARE_OF_QUOTA),
            _ -> saving = false,
            failure -> {
              saving = false;
              LOG.debug("Cannot save the history: {}", failure.getMessage());
            });
  }
}
