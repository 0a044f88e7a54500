package io.tidewater.log.store;

import io.tidewater.consensus.wal.OldLog;
import io.tidewater.consensus.wal.OldLog.Stretch;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one shard's unfinished and dead jobs out of set-aside files, oldest first. Blocking. */
public final class Remains {
  private enum Source {
    SPILL_FILE,
    LOG_ENTRY,
    DAMAGED_BATCH
  }

  private record Part(Source source, Stretch stretch) {}

  private final Disk disk;
  private final String spillFolder;
  private final LongPredicate ownsHash;
  private final OldStates states;
  private final ArrayDeque<Part> unread = new ArrayDeque<>();
  private final List<String> readFiles = new ArrayList<>();

  /** {@code ownsHash} picks the shard's jobs out of damaged batches, which name no shard. */
  public Remains(
      SetAside aside, OldLog log, @Nullable Index index, int shard, LongPredicate ownsHash)
      throws IOException {
    this.ownsHash = ownsHash;
    disk = aside.disk();
    spillFolder = spillFolderOf(aside);
    states = new OldStates(index, shard);

    for (String name : filesOf(aside, shard)) {
      try (DiskFile file = disk.open(name)) {
        unread.add(new Part(Source.SPILL_FILE, new Stretch(name, 0, file.size())));
      }
    }
    for (Stretch proposal : log.proposals(shard)) {
      byte[] entry = new byte[(int) (proposal.to() - proposal.from())];
      try (DiskFile file = disk.open(proposal.file())) {
        file.read(proposal.from(), ByteBuffer.wrap(entry));
      }
      states.apply(entry);
      if (JobRecords.anyIn(entry)) {
        long from = proposal.from() + EntryBuilder.RECORDS_AT;
        long to = proposal.from() + EntryBuilder.recordsEnd(entry);
        unread.add(new Part(Source.LOG_ENTRY, new Stretch(proposal.file(), from, to)));
      }
    }
    log.damaged().forEach(stretch -> unread.add(new Part(Source.DAMAGED_BATCH, stretch)));
  }

  /** The shards that have spill files there. */
  public static Set<Integer> shardsIn(SetAside aside) throws IOException {
    Set<Integer> shards = new TreeSet<>();
    for (String name : aside.disk().list(spillFolderOf(aside))) {
      if (name.matches("[0-9]{1,9}-[0-9]+")) {
        shards.add(Integer.parseInt(name, 0, name.indexOf('-'), 10));
      }
    }
    return shards;
  }

  /** A shard's spill files there, oldest first. */
  public static List<String> filesOf(SetAside aside, int shard) throws IOException {
    return aside.disk().list(spillFolderOf(aside)).stream()
        .filter(name -> name.startsWith(shard + "-"))
        .sorted(Comparator.comparingInt(String::length))
        .map(name -> spillFolderOf(aside) + "/" + name)
        .toList();
  }

  private static String spillFolderOf(SetAside aside) {
    return aside.folder() + "/" + Storage.SPILL_FOLDER;
  }

  public boolean hasNext() {
    return !unread.isEmpty();
  }

  /**
   * The jobs of about so many more bytes. Those of earlier calls must be saved by now: the files
   * that they came from are deleted, which makes room for these.
   */
  public List<JobView> next(int bytes) throws IOException {
    if (!readFiles.isEmpty()) {
      for (String name : readFiles) {
        disk.delete(name);
      }
      disk.syncFolder(spillFolder);
      readFiles.clear();
    }

    List<JobView> jobs = new ArrayList<>();
    for (long left = bytes; left > 0 && hasNext(); ) {
      Part part = unread.remove();
      Stretch rest;
      try (DiskFile file = disk.open(part.stretch().file())) {
        rest =
            RecordScan.next(
                file,
                part.stretch(),
                (int) left,
                (sequence, job) -> {
                  JobKey key = new JobKey(JobKey.hashOf(job.id()), sequence);
                  Status status =
                      isTakenFrom(part.source(), key) ? states.statusOf(sequence, job) : null;
                  if (status != null) {
                    jobs.add(
                        (status.isPayload() ? Status.dueAt(job.dueAtMillis()) : status)
                            .viewOf(key, job));
                  }
                });
      }
      left -= rest.from() - part.stretch().from();
      if (rest.from() < rest.to()) {
        unread.addFirst(new Part(part.source(), rest));
      } else if (part.source() == Source.SPILL_FILE) {
        readFiles.add(rest.file());
      }
    }
    return jobs;
  }

  private boolean isTakenFrom(Source source, JobKey key) {
    return switch (source) {
      case SPILL_FILE -> !states.isInLog(key.sequence());
      case LOG_ENTRY -> true;
      case DAMAGED_BATCH -> ownsHash.test(key.hash());
    };
  }
}
