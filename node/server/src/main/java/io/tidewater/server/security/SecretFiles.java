package io.tidewater.server.security;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Objects;

/** Writes tokens and keys, which a running node must go on being able to read. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Atomic and durable. A new file is its owner's alone, and an old one keeps its readers. */
  public static void write(Path file, String text) throws IOException {
    Path folder = createFolderOf(file);
    Path draft = Files.createTempFile(folder, ".secret", null);
    try {
      Files.writeString(draft, text, StandardOpenOption.SYNC);
      if (Files.exists(file)) {
        var old = Files.readAttributes(file, PosixFileAttributes.class);
        var next = Files.getFileAttributeView(draft, PosixFileAttributeView.class, NOFOLLOW_LINKS);
        next.setGroup(old.group());
        next.setPermissions(old.permissions());
        next.setOwner(old.owner());
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    try (var entries = FileChannel.open(folder)) {
      entries.force(true);
    }
  }

  static Path createFolderOf(Path file) throws IOException {
    return Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }
}
