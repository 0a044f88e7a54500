package io.tidewater.client;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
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
import org.jspecify.annotations.Nullable;

/**
 * Holds a backup's unfinished jobs with order keys in a temporary file. A job that was copied must
 * not stay in the backup if one behind it finished before it could be, or a restore would replay
 * the key with a hole. So each is looked for again, from the newest back.
 */
final class BackedUpLines implements Closeable {
  private static final Codec<Page> PAGES = Codec.of(Page.class);

  record Page(List<JobView> jobs) {}

  /** The cluster as it is now. */
  interface Source {
    /** Those of the jobs that are still there, as they stand. */
    List<JobView> readAgain(List<JobKey> keys);

    /** Traces what carries on for jobs that have gone, and returns those whose copies must stay. */
    List<JobView> trace(List<JobView> gone) throws IOException;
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

  /** Gives the pages in their first order. Before that it gives empty ones, as a sign of life. */
  void drain(Source source, Backups.PartVisitor out) throws IOException {
    for (int i = pageStarts.size() - 1; i >= 0; i--) {
      List<JobView> page = read(pageStarts.get(i));
      List<JobView> left = withoutHoles(page, source);
      if (!left.equals(page)) {
        pageStarts.set(i, append(left));
      }
      out.visit(List.of());
    }
    for (long start : pageStarts) {
      out.visit(read(start));
    }
  }

  /** A job stays only if it is seen after each one behind it that has gone was seen to be gone. */
  private static List<JobView> withoutHoles(List<JobView> page, Source source) throws IOException {
    Map<JobKey, JobView> kept = new LinkedHashMap<>();
    page.forEach(view -> kept.put(view.key(), view));
    Map<JobKey, JobView> inLine = new LinkedHashMap<>(kept);
    List<JobView> gone = new ArrayList<>();
    for (List<JobKey> doubted = List.copyOf(kept.keySet()); !doubted.isEmpty(); ) {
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
    gone.removeAll(source.trace(gone));
    gone.forEach(view -> kept.remove(view.key()));
    return List.copyOf(kept.values());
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
