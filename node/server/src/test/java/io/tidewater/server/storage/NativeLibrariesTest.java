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
      NativeLibraries.load(Path.of(args[0]));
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

    Process start =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + noFolder,
                "-cp",
                jar + File.pathSeparator + System.getProperty("java.class.path"),
                Start.class.getName(),
                noFolder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(start.getInputStream().readAllBytes(), UTF_8);

    assertThat(start.waitFor()).as(output).isZero();
  }
}
