package io.tidewater.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Records which files and folders Java syncs, since a test cannot cut the power. */
final class Syncs {
  interface Work {
    void run() throws IOException;
  }

  private Syncs() {}

  static List<Path> during(Path scratch, Work work) throws IOException {
    Path dump = scratch.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      work.run();
      recording.dump(dump);
    }
    return RecordingFile.readAllEvents(dump).stream()
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
