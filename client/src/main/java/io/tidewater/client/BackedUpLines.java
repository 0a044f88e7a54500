package io.tidewater.client;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.wire.Codec;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds a backup's unfinished jobs with order keys in a temporary file. A job that was copied must
 * not stay in the backup if one behind it finished before it could be, or a restore would replay
 * the key with a hole. So each is looked for again, from the newest back.
 */
final class BackedUpLines implements Closeable {
  private static final Codec<Page> PAGES = Codec.of(Page.class);

  /** A job that never stops moving must not keep the backup from ending. */
  private static final int ROUNDS_MAX = 8;

  static final int KEYS_NAMED_MAX = 100;

  record Page(List<JobView> jobs) {}

  /** The cluster as it is now. */
  interface Source {
    /** Those of the jobs that are still there, as they stand. */
    List<JobView> readAgain(List<JobKey> keys) throws IOException;

    /** Gives the jobs that carry on for these, and that have not been read before. */
    void readSuccessors(Departures gone, Backups.PartVisitor visitor) throws IOException;
  }

  private final Path folder;
  private final List<Long> pageStarts = new ArrayList<>();
  private @Nullable FileChannel file;

  BackedUpLines(Path folder) {
    this.folder = folder;
  }

  void add(List<JobView> page) throws IOException {
    if (!page.isEmpty()) {
      pageStarts.add(append(page));
    }
  }

  /** A hash of the job's queue and order key. */
  static long lineOf(JobView view) {
    return JobKey.hashOf(view.key().hash() + "/" + view.job().queue());
  }

  /**
   * Gives the pages in their first order. Before that it gives empty ones, as a sign of life.
   * Returns the first order keys that were still moving in the last round, and so may have holes.
   */
  List<String> drain(Source source, Backups.PartVisitor out) throws IOException {
    try (var gone = new Departures(folder);
        var keysLeft = new FiledSet(folder)) {
      int checkedPages = 0;
      for (int number = 0; number < ROUNDS_MAX; number++) {
        boolean hasAnyLeft;
        try (var doubted = new FiledSet(folder)) {
          hasAnyLeft = new Round(number, source, gone, keysLeft, doubted).run(checkedPages, out);
        }
        checkedPages = pageStarts.size();
        if (!hasAnyLeft) {
          break;
        }
        source.readSuccessors(
            gone,
            page -> {
              add(page);
              out.visit(List.of());
            });
      }
      return giveAll(checkedPages, keysLeft, out);
    }
  }

  private List<String> giveAll(int checkedPages, FiledSet keysLeft, Backups.PartVisitor out)
      throws IOException {
    Set<String> unchecked = new TreeSet<>();
    for (int i = 0; i < pageStarts.size(); i++) {
      List<JobView> page = read(pageStarts.get(i));
      for (JobView view : page) {
        if (view.isInLine()
            && unchecked.size() < KEYS_NAMED_MAX
            && (i >= checkedPages
                || keysLeft.contains(FiledSet.hashOf(view.key().hash(), ROUNDS_MAX - 1)))) {
          unchecked.add(Objects.requireNonNull(OrderedId.keyOf(view.job().id())));
        }
      }
      out.visit(page);
    }
    return List.copyOf(unchecked);
  }

  /**
   * One look at the lines. A job that left in the round before may have come to the end of any line
   * of its key, and finished there before it was sought. It has not if that line's last job waits.
   */
  private final class Round {
    private final int number;
    private final Source source;
    private final Departures gone;

    /** Each order key that a job has left, with the number of the round that saw it. */
    private final FiledSet keysLeft;

    private final FiledSet doubtedLines;

    Round(int number, Source source, Departures gone, FiledSet keysLeft, FiledSet doubtedLines) {
      this.number = number;
      this.source = source;
      this.gone = gone;
      this.keysLeft = keysLeft;
      this.doubtedLines = doubtedLines;
    }

    /** Returns whether any job has left. */
    boolean run(int checkedPages, Backups.PartVisitor out) throws IOException {
      boolean hasAnyLeft = false;
      try (var linesMet = new FiledSet(folder)) {
        for (int i = pageStarts.size() - 1; i >= 0; i--) {
          List<JobView> page = read(pageStarts.get(i));
          List<JobView> doubted = page.stream().filter(JobView::isInLine).toList();
          if (number > 0) {
            doubted =
                inLinesOf(i < checkedPages ? lostEndsAmong(doubted, linesMet) : doubted, doubted);
          }
          Map<JobKey, JobView> kept = new LinkedHashMap<>();
          page.forEach(view -> kept.put(view.key(), view));
          for (JobView view : removeGone(kept, doubted, source)) {
            gone.add(view);
            keysLeft.add(FiledSet.hashOf(view.key().hash(), number));
            hasAnyLeft = true;
          }
          List<JobView> left = List.copyOf(kept.values());
          if (!left.equals(page)) {
            pageStarts.set(i, append(left));
          }
          out.visit(List.of());
        }
      }
      return hasAnyLeft;
    }

    private List<JobView> lostEndsAmong(List<JobView> jobs, FiledSet linesMet) throws IOException {
      Map<JobKey, JobView> ends = new LinkedHashMap<>();
      for (int i = jobs.size() - 1; i >= 0; i--) {
        JobView view = jobs.get(i);
        if (keysLeft.contains(FiledSet.hashOf(view.key().hash(), number - 1))
            && !linesMet.contains(lineOf(view))) {
          linesMet.add(lineOf(view));
          ends.put(view.key(), view);
        }
      }
      if (!ends.isEmpty()) {
        source.readAgain(List.copyOf(ends.keySet())).stream()
            .filter(JobView::isInLine)
            .forEach(view -> ends.remove(view.key()));
      }
      return List.copyOf(ends.values());
    }

    /** Those of the jobs that share a line with a suspect, of this page or a later one. */
    private List<JobView> inLinesOf(List<JobView> suspects, List<JobView> jobs) throws IOException {
      for (JobView view : suspects) {
        doubtedLines.add(lineOf(view));
      }
      Set<Long> lines =
          doubtedLines.among(jobs.stream().map(BackedUpLines::lineOf).distinct().toList());
      return jobs.stream().filter(view -> lines.contains(lineOf(view))).toList();
    }
  }

  /**
   * A job stays only if it is seen after each one behind it that has gone was seen to be gone.
   * Returns those that it removes.
   */
  private static List<JobView> removeGone(
      Map<JobKey, JobView> kept, List<JobView> jobs, Source source) throws IOException {
    Map<JobKey, JobView> inLine = new LinkedHashMap<>();
    jobs.forEach(view -> inLine.put(view.key(), view));
    List<JobView> gone = new ArrayList<>();
    for (List<JobKey> doubted = List.copyOf(inLine.keySet()); !doubted.isEmpty(); ) {
      Map<JobKey, JobView> present = new HashMap<>();
      source.readAgain(doubted).forEach(view -> present.put(view.key(), view));
      Map<Long, Long> lastToLeave = new HashMap<>();
      for (JobKey key : doubted) {
        JobView now = present.get(key);
        // A damaged job comes without its ID, and the copy is then the better one.
        if (now == null || (now.state() == JobView.State.DEAD && !now.job().id().isEmpty())) {
          JobView copy = Objects.requireNonNull(inLine.remove(key));
          lastToLeave.merge(key.hash(), key.sequence(), Math::max);
          if (now == null) {
            gone.add(copy);
          } else {
            kept.put(key, now);
          }
        }
      }
      doubted =
          inLine.keySet().stream()
              .filter(key -> key.sequence() < lastToLeave.getOrDefault(key.hash(), 0L))
              .toList();
    }
    gone.forEach(view -> kept.remove(view.key()));
    return gone;
  }

  private long append(List<JobView> page) throws IOException {
    if (file == null) {
      file = FiledSet.openScratch(folder);
    }
    long start = file.size();
    byte[] bytes = PAGES.encode(new Page(page));
    var out = new DataOutputStream(Channels.newOutputStream(file.position(start)));
    out.writeInt(bytes.length);
    out.write(bytes);
    return start;
  }

  private List<JobView> read(long start) throws IOException {
    var in =
        new DataInputStream(Channels.newInputStream(Objects.requireNonNull(file).position(start)));
    return PAGES.decode(in.readNBytes(in.readInt())).jobs();
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
