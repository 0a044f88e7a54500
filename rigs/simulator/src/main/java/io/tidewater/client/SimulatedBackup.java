package io.tidewater.client;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.NullMarked;

/**
 * A backup that the real {@link Export} has written, and the real reader has read back. It is in
 * the client's package so that those need not be public.
 */
@NullMarked
public record SimulatedBackup(
    Backups.Summary summary, Map<TypeName, Policy> policies, List<List<JobView>> parts) {

  /** Runs the world while it waits. */
  public interface Cluster extends Export.Cluster {}

  /** Throws whatever a call to the cluster does. */
  public static SimulatedBackup of(Cluster cluster) {
    var file = new ByteArrayOutputStream();
    try {
      Backups.Summary summary = Export.write(cluster, file, _ -> {});
      var reader = new BackupReader(new ByteArrayInputStream(file.toByteArray()));
      List<List<JobView>> parts = new ArrayList<>();
      reader.forEachPart(parts::add, _ -> {});
      return new SimulatedBackup(summary, RestoredSettings.policiesOf(reader.start()), parts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
