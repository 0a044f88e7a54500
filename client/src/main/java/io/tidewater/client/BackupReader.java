package io.tidewater.client;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.RestoreLimits;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One pass over a backup, which checks each part before it gives it out. Blocking. */
final class BackupReader {
  private final InputStream in;
  private final BackupFile.Start start;
  private final String name;
  private BackupFile.Part next;

  BackupReader(InputStream in) throws IOException {
    this.in = in;
    var digested = new DigestInputStream(in, sha256());
    start = BackupFile.readStart(digested);
    next = BackupFile.read(digested);
    name =
        namePrefix()
            + HexFormat.of().formatHex(digested.getMessageDigest().digest(), 0, Long.BYTES);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  BackupFile.Start start() {
    return start;
  }

  /**
   * Tells this backup from others before an upload has been read to its end. It covers the first
   * jobs too, as the start of an earlier release's backup has no random number.
   */
  String name() {
    return name;
  }

  /** Whether the backup with that name was taken of the same cluster. */
  boolean hasClusterOf(@Nullable String otherName) {
    return otherName != null && otherName.startsWith(namePrefix());
  }

  private String namePrefix() {
    return Long.toHexString(start.clusterId()) + "-";
  }

  /** Counts the unfinished jobs and the dead letters, for {@code progress} and for its result. */
  long forEachPart(Backups.PartVisitor visitor, LongConsumer progress) throws IOException {
    long records = 0;
    long jobs = 0;
    for (; next instanceof BackupFile.Jobs part; next = BackupFile.read(in)) {
      List<JobView> views = part.jobs().stream().map(BackupFile.Kept::toView).toList();
      for (JobView view : views) {
        String problem = RestoreLimits.problemOf(view);
        if (problem != null) {
          throw Backups.refusal("a job of queue " + view.job().queue() + ": " + problem);
        }
      }
      visitor.visit(views);
      records += views.size();
      jobs += views.stream().filter(JobView::isWhole).count();
      progress.accept(jobs);
    }
    if (!next.equals(new BackupFile.End(records))) {
      throw new IOException("the backup is damaged: some of its parts are missing");
    }
    if (in.read() >= 0) {
      throw new IOException(
          "the backup is damaged: more bytes follow its end, as when two are joined in one file");
    }
    return jobs;
  }
}
