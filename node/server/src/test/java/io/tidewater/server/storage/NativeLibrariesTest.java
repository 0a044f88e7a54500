package io.tidewater.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

class NativeLibrariesTest {
  /** A library is loaded once in a process. */
  static final class Start {
    private Start() {}

    public static void main(String[] args) throws IOException {
      Path data = Path.of(args[0]);
      NativeLibraries.load(data, _ -> data.resolve(NativeLibraries.FOLDER).toFile().delete());
      new Options().close();
    }
  }

  @Test
  void theInstalledCopyRunsWhereNothingCanBeWritten(@TempDir Path home) throws Exception {
    Path jar = home.resolve("rocksdbjni.jar");
    Files.copy(
        Path.of(RocksDB.class.getProtectionDomain().getCodeSource().getLocation().toURI()), jar);
    Path installed = Files.createDirectory(home.resolve("rocksdbjni.jar.native"));
    String name = Environment.getJniLibraryFileName("rocksdb");
    try (InputStream library =
        Objects.requireNonNull(RocksDB.class.getResourceAsStream("/" + name))) {
      Files.copy(library, installed.resolve(name.replace("jni", "jnijni")));
    }
    Path noFolder = Files.createFile(home.resolve("file"));
    checkThatItStarts(noFolder, noFolder, jar);
  }

  @Test
  void withoutOneItIsUnpackedInRoomThatTheNodeFrees(@TempDir Path data) throws Exception {
    Path inTheWay = Files.createFile(data.resolve(NativeLibraries.FOLDER));
    checkThatItStarts(inTheWay, data, data);
  }

  private static void checkThatItStarts(Path temporary, Path data, Path firstOnClassPath)
      throws Exception {
    Process start =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporary,
                "-cp",
                firstOnClassPath + File.pathSeparator + System.getProperty("java.class.path"),
                Start.class.getName(),
                data.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(start.getInputStream().readAllBytes(), UTF_8);

    assertThat(start.waitFor()).as(output).isZero();
  }
}
