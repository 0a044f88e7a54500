package io.tidewater.client;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.batch.PartEnd;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The completed parts that their final jobs' bitmaps may lack in a backup. A cluster that serves
 * tells each to its batch at once, and drops it if the final job is yet to come. So a merge keeps
 * them in a temporary file, and sends them last.
 */
final class LateCompletions implements Closeable {
  private @Nullable FileChannel file;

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
      file =
          FileChannel.open(
              Files.createTempFile("tidewater-", ".ends"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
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
