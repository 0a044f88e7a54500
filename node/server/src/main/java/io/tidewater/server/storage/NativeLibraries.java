package io.tidewater.server.storage;

import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unpacks native libraries where they may run: in the temporary folder, or else the data directory.
 * Where neither has room, RocksDB runs from the copy beside its jar or takes room from the ballast,
 * and Netty does without its own.
 */
final class NativeLibraries {
  /** What a node that is killed at this moment leaves there is deleted by the next start. */
  static final String FOLDER = "native";

  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);
  private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  private static final int FOLDER_BYTES = 64 << 10;

  private static boolean loaded;

  /** Room that the data directory holds back. */
  interface Reserve {
    /** Returns whether it gave up any, in order that so many bytes are free. */
    boolean free(long bytes) throws IOException;
  }

  private NativeLibraries() {}

  /** Loads RocksDB's, and shows Netty where to put its own. */
  static void load(Path dataDirectory) throws IOException {
    load(dataDirectory, _ -> false);
  }

  static synchronized void load(Path dataDirectory, Reserve reserve) throws IOException {
    if (loaded) {
      return;
    }
    try {
      unpackIn(TEMPORARY);
    } catch (IOException unusable) {
      Path folder = dataDirectory.resolve(FOLDER);
      LOG.info(
          "Native libraries are unpacked in {}, not in {}: {}",
          folder,
          TEMPORARY,
          unusable.toString());
      try {
        Folders.create(folder);
        unpackIn(folder);
        System.getProperties().putIfAbsent("io.netty.native.workdir", folder.toString());
      } catch (IOException e) {
        if (!loadInstalledCopy() && !unpackInRoomOf(reserve, folder)) {
          throw new IOException(
              ("cannot run a native library from %s or from %s (%s). Name a folder that is writable and not"
                      + " noexec with TIDEWATER_JAVA_OPTS=-Djava.io.tmpdir=FOLDER")
                  .formatted(TEMPORARY, folder, e.getMessage()),
              e);
        }
      }
    }
    RocksDB.loadLibrary();
    loaded = true;
  }

  /** The last resort, as the library keeps that room for as long as the process runs. */
  private static boolean unpackInRoomOf(Reserve reserve, Path folder) throws IOException {
    URL library = RocksDB.class.getResource("/" + Environment.getJniLibraryFileName("rocksdb"));
    if (library == null
        || !reserve.free(library.openConnection().getContentLengthLong() + FOLDER_BYTES)) {
      return false;
    }
    Folders.create(folder);
    unpackIn(folder);
    return true;
  }

  /** The build unpacks it into a folder that is named after the jar. */
  private static boolean loadInstalledCopy() {
    try {
      Path jar = Path.of(RocksDB.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      RocksDB.loadLibrary(List.of(jar + ".native"));
      return true;
    } catch (URISyntaxException | FileSystemNotFoundException | UnsatisfiedLinkError e) {
      LOG.info("No installed copy of RocksDB's library runs: {}", e.toString());
      return false;
    }
  }

  /** The file is deleted at once, so that a killed node leaves no copy behind. */
  private static void unpackIn(Path parent) throws IOException {
    Path folder = Files.createTempDirectory(parent, "tidewater-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    } catch (UnsatisfiedLinkError e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      Folders.delete(folder);
    }
  }
}
