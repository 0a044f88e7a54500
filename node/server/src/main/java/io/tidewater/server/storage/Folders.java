package io.tidewater.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What {@link Files} lacks. */
public final class Folders {
  private static final Logger LOG = LoggerFactory.getLogger(Folders.class);
  private static final Set<PosixFilePermission> PRIVATE_FILE =
      PosixFilePermissions.fromString("rw-------");
  private static final Set<PosixFilePermission> PRIVATE_FOLDER =
      PosixFilePermissions.fromString("rwx------");

  private Folders() {}

  /** Keeps a new file from other users. */
  public static FileAttribute<?> privateFile() {
    return PosixFilePermissions.asFileAttribute(PRIVATE_FILE);
  }

  /** Takes away what other users may do with a file or folder. Only its owner can. */
  static void makePrivate(Path path) throws IOException {
    Set<PosixFilePermission> permissions = EnumSet.copyOf(PRIVATE_FOLDER);
    Set<PosixFilePermission> present = Files.getPosixFilePermissions(path);
    permissions.retainAll(present);
    try {
      if (!permissions.equals(present)) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (FileSystemException e) {
      LOG.warn("Cannot make {} private: {}", path, e.getReason());
    }
  }

  /** Creates a private folder and those above it, durably, if need be. */
  public static synchronized void create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = Objects.requireNonNull(folder.getParent());
      create(parent);
      // Another process may be making it too.
      Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE_FOLDER));
      syncNameOf(folder);
    }
  }

  /** Makes a folder's own name durable. */
  static void syncNameOf(Path folder) throws IOException {
    try {
      sync(Objects.requireNonNullElse(folder.getParent(), folder));
    } catch (AccessDeniedException _) {
      // The parent cannot be listed. Journalling file systems commit a new name with its folder.
      sync(folder);
    }
  }

  /** Makes a file durable, or the creations, renames and deletions in a folder. */
  public static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  /** Deletes a folder and all that is in it, if it exists. Links are not followed. */
  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> tree = Files.walk(folder)) {
        for (Path path : tree.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }
}
