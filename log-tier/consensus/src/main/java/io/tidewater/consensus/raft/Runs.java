package io.tidewater.consensus.raft;

import io.tidewater.consensus.ReplacedException;
import io.tidewater.consensus.Run;
import io.tidewater.platform.Background;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest {@link Run} of this node and of each peer. A process that was replaced while frozen or
 * cut off has settled long ago, and knows nothing of what its successor has promised. So whoever
 * helps a run to settle first stores it, and heeds no other from then on.
 *
 * <p>The helpers of a group's new run include one that knows the run before, so the new one must
 * take a higher number. See journal/fencing-by-run.md.
 */
public final class Runs {
  private static final Logger LOG = LoggerFactory.getLogger(Runs.class);
  private static final long FULL_DISK_RETRY_MILLIS = 1000;

  /** What word of a run means to this node. */
  public enum News {
    NONE,
    /** What the peer's earlier run has said is void. */
    PEER_REPLACED,
    /** This process has a new number, under which nobody has vouched for it. */
    RENUMBERED
  }

  private final Platform platform;
  private final Map<Integer, Run> latest = new TreeMap<>();

  /** The last run of this process that a peer has named as the node's latest. */
  private @Nullable Run admitted;

  private boolean mayStore;
  private boolean hasTakenPart;
  private boolean changed;
  private boolean writing;
  private long retryAtMillis = Long.MAX_VALUE;

  /** Blocking. */
  Runs(Platform platform) throws IOException {
    this.platform = platform;
    latest.put(platform.self(), Run.none(platform.self()));
    for (Run run : RunFiles.read(platform.disk())) {
      mayStore = true;
      latest.merge(run.node(), run, (one, other) -> one.number() < other.number() ? other : one);
    }
    latest.put(
        platform.self(),
        own().followedBy(platform.random().nextLong(), platform.clock().wallMillis()));
    try {
      if (mayStore) {
        RunFiles.write(platform.disk(), toStore());
      }
    } catch (DiskFullException e) {
      failed(e);
    }
  }

  public Run own() {
    return Objects.requireNonNull(of(platform.self()));
  }

  public @Nullable Run of(int node) {
    return latest.get(node);
  }

  /** A new life of the same process is no new run, as it does not recover. */
  void resume(Run run) {
    latest.put(platform.self(), run);
    changed = true;
  }

  public void allowStoring() {
    changed |= !mayStore;
    mayStore = true;
  }

  void tookPart() {
    changed |= isOwnRunAGuess();
    hasTakenPart = true;
  }

  /** Whether no run that this node knows has yet to be stored. */
  boolean areStored() {
    return !mayStore || (!changed && !writing);
  }

  /** Whether that run of this node will stop once it reaches a peer that has admitted this one. */
  public boolean hasReplaced(Run other) {
    return admitted != null && (admitted.follows(other) || admitted.mayFollowFromAfar(other));
  }

  /** Throws {@link ReplacedException} if the run has taken over from this process. */
  public News learn(Run run) {
    if (run.equals(own())) {
      admitted = run;
    }
    Run known = of(run.node());
    if (run.equals(known) || (known != null && run.number() < known.number())) {
      return News.NONE;
    }
    if (run.node() == platform.self()) {
      outbid(run);
      return News.RENUMBERED;
    }
    if (known != null && run.number() == known.number()) {
      // The first stays, so that the second hears of it and takes the next number.
      return News.NONE;
    }
    latest.put(run.node(), run);
    changed = true;
    return known == null ? News.NONE : News.PEER_REPLACED;
  }

  /** A process that started on an old or empty disk has too low a number. */
  private void outbid(Run rival) {
    // Numbers that are not stored start again, so a far higher one may be of an earlier run.
    if (rival.follows(own()) || (mayStore && hasTakenPart && rival.mayFollowFromAfar(own()))) {
      throw new ReplacedException(platform.self());
    }
    latest.put(platform.self(), rival.followedBy(own().process(), own().startMillis()));
    changed = true;
  }

  void flush() {
    if (!mayStore || writing || (!changed && platform.clock().monotonicMillis() < retryAtMillis)) {
      return;
    }
    changed = false;
    writing = true;
    List<Run> runs = toStore();
    platform
        .background()
        .run(
            Background.Pool.WAL_FILES,
            () -> {
              RunFiles.write(platform.disk(), runs);
              return runs;
            },
            _ -> {
              writing = false;
              retryAtMillis = Long.MAX_VALUE;
            },
            this::failed);
  }

  private List<Run> toStore() {
    return latest.values().stream()
        .filter(run -> run.node() != platform.self() || !isOwnRunAGuess())
        .toList();
  }

  /** Restarts on an empty disk must not count past the process that they replace, unaware of it. */
  private boolean isOwnRunAGuess() {
    return own().number() == 1 && !hasTakenPart;
  }

  /** A disk that was full before the files were made can drain only if its node takes part. */
  private void failed(IOException failure) {
    if (!(failure instanceof DiskFullException)) {
      throw new UncheckedIOException(failure);
    }
    if (retryAtMillis == Long.MAX_VALUE) {
      LOG.warn("The disk has no room to record which processes this node's peers are");
    }
    writing = false;
    retryAtMillis = platform.clock().monotonicMillis() + FULL_DISK_RETRY_MILLIS;
  }
}
