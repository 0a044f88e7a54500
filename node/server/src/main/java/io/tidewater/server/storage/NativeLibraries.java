package io.tidewater.server.storage;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unpacks native libraries where they may run: in the temporary folder, or else the data directory.
 * Where neither has room, RocksDB runs from the copy beside its jar, and Netty does without its
 * own.
 */
final class NativeLibraries {
  /** What a node that is killed at this moment leaves there is deleted by the next start. */
  static final String FOLDER = "native";

  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);
  private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  private static boolean loaded;

  private NativeLibraries() {}

  /** Loads RocksDB's, and shows Netty where to put its own. */
  static synchronized void load(Path dataDirectory) throws IOException {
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
        if (!loadInstalledCopy()) {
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
