package io.tidewater.client;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.batch.PartEnd;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts that completed while a backup ran, which their final jobs' bitmaps may lack. A cluster
 * that serves tells each to its batch at once, and drops it if the final job is yet to come. So a
 * merge keeps them in a temporary file, and sends them last.
 */
final class LateCompletions implements Closeable {
  private final Path folder;
  private @Nullable FileChannel file;

  LateCompletions(Path folder) {
    this.folder = folder;
  }

  static boolean isOne(JobView view) {
    return view.state() == JobView.State.REMEMBERED
        && view.facts() != null
        && view.facts().owed() == PartEnd.COMPLETED;
  }

  void keepThoseOf(List<JobView> views) throws IOException {
    List<BackupFile.Kept> ends =
        views.stream().filter(LateCompletions::isOne).map(BackupFile.Kept::of).toList();
    if (ends.isEmpty()) {
      return;
    }
    if (file == null) {
      file = FiledSet.openScratch(folder);
    }
    BackupFile.write(Channels.newOutputStream(file), new BackupFile.Jobs(ends));
  }

  void drain(Backups.PartVisitor visitor) throws IOException {
    if (file == null) {
      return;
    }
    InputStream in = Channels.newInputStream(file.position(0));
    while (file.position() < file.size()) {
      var ends = (BackupFile.Jobs) BackupFile.read(in);
      visitor.visit(ends.jobs().stream().map(BackupFile.Kept::toView).toList());
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
