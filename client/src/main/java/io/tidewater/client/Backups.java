package io.tidewater.client;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Restores;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.RestoreLimits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Copies a cluster's jobs and settings to a file, and from there into another cluster. Blocking.
 */
public final class Backups {

  /**
   * What a backup holds.
   *
   * @param jobs unfinished jobs, dead letters, remembered IDs and the records of finished jobs
   * @param damaged jobs that were left out, as their only copy cannot be read
   */
  public record Summary(long jobs, long damaged) {}

  private final Engine engine;
  private final Admin admin;
  private final Consumer<String> differences;

  Backups(Engine engine, Admin admin) {
    this(engine, admin, setting -> {});
  }

  private Backups(Engine engine, Admin admin, Consumer<String> differences) {
    this.engine = engine;
    this.admin = admin;
    this.differences = differences;
  }

  /** Has merges name each setting that the cluster keeps, though the backup's differs. */
  public Backups onDifference(Consumer<String> listener) {
    return new Backups(engine, admin, Objects.requireNonNull(listener, "listener"));
  }

  /**
   * Backs up a cluster, which may be in use. The file must not exist. It appears only once it is
   * whole and durable, and only its owner can read it.
   *
   * @param progress hears how many jobs have been written
   */
  public Summary write(Path file, LongConsumer progress) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    try {
      Summary summary;
      try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        summary = write(Channels.newOutputStream(channel), folder, progress);
        channel.force(true);
      }
      Files.move(draft, file);
      try (FileChannel names = FileChannel.open(folder)) {
        names.force(true);
      }
      return summary;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Writes the same bytes to a stream, and leaves it open. */
  public Summary write(OutputStream out, LongConsumer progress) throws IOException {
    return write(out, temporaryFolder(), progress);
  }

  private static Path temporaryFolder() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  private Summary write(OutputStream out, Path scratch, LongConsumer progress) throws IOException {
    ClusterMap map = presentMap();
    BackupFile.writeStart(
        out,
        new BackupFile.Start(
            map.clusterId(),
            map.policies(),
            map.defined().limits(),
            admin.schedules(),
            map.usedQueues()));

    try (var export = new Export(engine, admin, out, scratch, progress)) {
      Summary all = export.run();
      BackupFile.write(out, new BackupFile.End(all.jobs()));
      return all;
    }
  }

  private ClusterMap presentMap() {
    ClusterMap map = engine.await(() -> engine.call(ClientCore::presentTopology)).map();
    if (!map.hasFormat(ClusterMap.FORMAT_MIN)) {
      throw refusal(
          "the cluster has format "
              + map.formatVersion()
              + "; upgrade it, or use its own release's program");
    }
    return map;
  }

  /**
   * Restores a backup, and returns how many jobs it held. It checks the whole file before it
   * changes anything, and refuses the cluster that the backup was taken from.
   *
   * @param merge allows a cluster that has jobs, as after a restore that was cut short
   * @param progress hears how many jobs have been restored
   */
  public long restore(Path file, boolean merge, LongConsumer progress) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      onDifference(setting -> {}).check(in, merge);
    }
    try (InputStream in = Files.newInputStream(file)) {
      return restore(in, merge, progress);
    } catch (RestoreProgress.OtherBackupException e) {
      return restore(file, merge, progress);
    }
  }

  /** Throws as a restore of this backup would, but changes nothing. Returns its number of jobs. */
  public long check(InputStream in, boolean merge) throws IOException {
    RestoredSettings settings = checkTarget(BackupFile.readStart(in), merge);
    settings.differences().forEach(differences);
    return forEachPart(in, settings::checkSpares);
  }

  /**
   * Restores a backup that can be read only once. Each part is checked before it is restored, so
   * the jobs that come before any damage stay in the cluster. A merge of the same backup goes on
   * from there.
   */
  public long restore(InputStream stream, boolean merge, LongConsumer progress) throws IOException {
    DigestInputStream in = new DigestInputStream(stream, sha256());
    BackupFile.Start start = BackupFile.readStart(in);
    RestoredSettings settings = checkTarget(start, merge);
    settings.differences().forEach(differences);

    long sender = new SecureRandom().nextLong();
    Restores restores =
        engine.await(
            () -> engine.call(core -> CompletableFuture.completedFuture(core.restore(sender))));
    RestoreProgress done = new RestoreProgress(admin, start.clusterId(), merge);
    long[] restored = {0};
    try (var lines = new RestoredLines(engine, restores, temporaryFolder())) {
      forEachPart(
          in,
          jobs -> {
            settings.checkSpares(jobs);
            String digest = digestSoFar(in);
            Long since = done.covers(digest) ? Long.valueOf(done.coveredSinceMillis()) : null;
            // Settings come first, so that no job runs outside its limits. A merge that goes on
            // from a later part leaves them as they have been set since.
            if (since == null && done.isAtStart()) {
              settings.setLimitsAndPolicies();
            }
            lines.save(settings.withoutFreedIds(jobs), since, done.nameOfPart(digest), merge);
            done.reached(digest);
            restored[0] += jobs.size();
            progress.accept(restored[0]);
          });
      done.checkEnd();
      if (done.isAtStart()) {
        settings.setLimitsAndPolicies();
      }
      settings.setSchedules();
      Map<String, Long> used = start.usedQueues();
      if (used != null) {
        engine.await(() -> admin.async().recordUses(used));
      }
    } catch (IOException | RuntimeException e) {
      try {
        done.save();
      } catch (TidewaterException unsaved) {
        e.addSuppressed(unsaved);
      }
      throw e;
    }
    done.clear();
    return restored[0];
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Each digest starts the next, so that it covers all bytes so far. */
  private static String digestSoFar(DigestInputStream in) {
    byte[] digest = in.getMessageDigest().digest();
    in.getMessageDigest().update(digest);
    return HexFormat.of().formatHex(digest);
  }

  private RestoredSettings checkTarget(BackupFile.Start start, boolean merge) {
    ClusterMap map = presentMap();
    if (map.clusterId() == start.clusterId()) {
      throw refusal("this backup was taken from this very cluster; restore it into a new one");
    }
    ClusterStats stats = admin.stats(false);
    if (!merge && stats.unfinished() + stats.dead() > 0) {
      throw refusal("the cluster has jobs already; restore into an empty one, or merge");
    }
    var settings = new RestoredSettings(admin, start, map, merge);
    settings.check();
    return settings;
  }

  static TidewaterException refusal(String reason) {
    return new TidewaterException.NotDone(Failure.INVALID, reason);
  }

  interface PartVisitor {
    void visit(List<JobView> jobs) throws IOException;
  }

  private static long forEachPart(InputStream in, PartVisitor visitor) throws IOException {
    long count = 0;
    BackupFile.Part part = BackupFile.read(in);
    for (; part instanceof BackupFile.Jobs jobs; part = BackupFile.read(in)) {
      List<JobView> views = jobs.jobs().stream().map(BackupFile.Kept::toView).toList();
      for (JobView view : views) {
        String problem = RestoreLimits.problemOf(view);
        if (problem != null) {
          throw refusal("a job of queue " + view.job().queue() + ": " + problem);
        }
      }
      visitor.visit(views);
      count += jobs.jobs().size();
    }
    if (!part.equals(new BackupFile.End(count))) {
      throw new IOException("the backup is damaged: some of its parts are missing");
    }
    return count;
  }
}
