package io.tidewater.client;

import static io.tidewater.protocol.access.FinishedOperation.DONE;
import static io.tidewater.protocol.access.FinishedOperation.DRY_RUN;

import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Import;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a cluster's jobs and settings to a file, and from there into another cluster. Blocking.
 */
public final class Backups {
  /** The code of the error that a restore gets if an earlier run of it has finished. */
  public static final String ALREADY_RESTORED = "already_restored";

  /**
   * What a backup holds.
   *
   * @param jobs unfinished jobs and dead letters
   * @param damaged jobs that were left out, as their only copy cannot be read
   */
  public record Summary(long jobs, long damaged) {
    /** What is wrong with the backup, which can be restored all the same. Mostly nothing. */
    public List<String> flaws() {
      return damaged == 0
          ? List.of()
          : List.of(damaged + " jobs were left out, as their only copy is damaged");
    }
  }

  /** A restore or a merge that the cluster can take. Both calls return the number of jobs. */
  interface Load {
    /** Reads the rest of the backup, and changes nothing. */
    long check() throws IOException;

    long run(LongConsumer progress) throws IOException;
  }

  private final Engine engine;
  private final Admin admin;
  private final Consumer<String> differences;
  private final Auditing auditing;

  Backups(Engine engine, Admin admin) {
    this(engine, admin.forSteps(), setting -> {}, Caller.PATIENT);
  }

  private Backups(Engine engine, Admin admin, Consumer<String> differences, Caller caller) {
    auditing = new Auditing(engine, caller);
    this.engine = engine;
    this.admin = admin;
    this.differences = differences;
  }

  /** Has merges name each of the backup's settings that the cluster lacks, or has otherwise. */
  public Backups onDifference(Consumer<String> listener) {
    return new Backups(
        engine, admin, Objects.requireNonNull(listener, "listener"), auditing.caller());
  }

  /** For Tidewater's own gateway, which writes the audit line itself. */
  public Backups onBehalfOf(Caller caller) {
    return new Backups(engine, admin, differences, caller);
  }

  /**
   * Backs up a cluster as it is at one moment. It may be in use. The file must not exist. It
   * appears only once it is whole and durable, and only its owner can read it.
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
        summary = write(Channels.newOutputStream(channel), progress);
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
    var jobs = new AtomicLong();
    return auditing.run("back up", DONE, () -> export(out, progress.andThen(jobs::set)), jobs::get);
  }

  private Summary export(OutputStream out, LongConsumer progress) throws IOException {
    ClusterMap map = presentMap();
    if (!map.allowsCuts()) {
      throw refusal(
          "the cluster has format "
              + map.formatVersion()
              + "; finish its upgrade, or back it up with the program of release 0.5.0");
    }
    return Export.write(new Source(engine, admin), out, progress);
  }

  private record Source(Engine engine, Admin admin) implements Export.Cluster {
    @Override
    public <T> T ask(Function<ClientCore, CompletableFuture<T>> call) {
      return engine.await(() -> engine.call(call));
    }

    @Override
    public Map<String, Schedule> schedules() {
      return admin.schedules();
    }

    @Override
    public long monotonicMillis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public long timeMillis() {
      return admin.stats(false).timeMillis();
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
   * Restores a backup into an empty cluster, and returns how many unfinished jobs and dead letters
   * it held. It checks the whole file before it changes anything.
   *
   * <p>The cluster is closed until the restore has ended, and refuses other calls as {@code
   * restoring}. If this throws and leaves it so, call it again, or call {@link #abandonRestore}. A
   * repeat of a restore that has finished is refused as {@link #ALREADY_RESTORED}.
   *
   * @param merge adds the jobs to any cluster instead, as salvaged dead letters, and changes
   *     nothing else. {@link Admin#redrive} runs them
   * @param progress hears how many jobs have been restored
   */
  public long restore(Path file, boolean merge, LongConsumer progress) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      onDifference(setting -> {}).loadOf(in, merge).check();
    } catch (IOException | RuntimeException e) {
      auditing.report(actionOf(merge), DONE, 0, e).join();
      throw e;
    }
    try (InputStream in = Files.newInputStream(file)) {
      return restore(in, merge, progress);
    }
  }

  /** Throws as a restore of this backup would, but changes nothing. Returns its number of jobs. */
  public long check(InputStream in, boolean merge) throws IOException {
    var jobs = new AtomicLong();
    return auditing.run(
        actionOf(merge), DRY_RUN, () -> jobs.addAndGet(loadOf(in, merge).check()), jobs::get);
  }

  private static String actionOf(boolean merge) {
    return merge ? "merge a backup" : "restore a backup";
  }

  /**
   * Restores a backup that can be read only once. Each part is checked before it is restored, so
   * the jobs that come before any damage stay in the cluster.
   */
  public long restore(InputStream in, boolean merge, LongConsumer progress) throws IOException {
    var jobs = new AtomicLong();
    return auditing.run(
        actionOf(merge), DONE, () -> loadOf(in, merge).run(progress.andThen(jobs::set)), jobs::get);
  }

  /**
   * Opens a cluster that an unfinished restore has left closed. The jobs that it has so far then
   * run. Returns false if it was open already.
   */
  public boolean abandonRestore() {
    boolean wasClosed = ClosedForRestore.backupOf(presentMap()) != null;
    // Also if it seems open, as an earlier call's edit may not yet be in force.
    TypeName name = ClosedForRestore.POLICY;
    engine.await(() ->
        auditing.after(
            "abandon a restore",
            admin.async().changePolicy(name.queue(), name.type(), PolicyChange.DELETE),
            opened -> wasClosed ? 1 : 0));
    return wasClosed;
  }

  Load loadOf(InputStream in, boolean merge) throws IOException {
    var backup = new BackupReader(in);
    if (!merge) {
      return new Restore(engine, admin, backup, presentMap());
    }
    var load = new Merge(engine, backup, presentMap());
    load.differences(admin.schedules()).forEach(differences);
    return load;
  }

  /** Saves parts in the cluster: that is closed for the named backup, or with null in a merge. */
  static PartVisitor sender(Engine engine, @Nullable String backup) {
    long sender = new SecureRandom().nextLong();
    Import parts =
        engine.await(() ->
            engine.call(
                core -> CompletableFuture.completedFuture(core.startImport(sender, backup))));
    return part -> engine.await(() -> engine.call(core -> parts.save(part)));
  }

  static TidewaterException refusal(String reason) {
    return new TidewaterException.NotDone(Failure.INVALID, reason);
  }

  interface PartVisitor {
    void visit(List<JobView> jobs) throws IOException;
  }
}
