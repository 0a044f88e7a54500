package io.tidewater.server.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the file in which a node proves, within one boot, that its disk was not rolled back. */
final class BootFile {
  private static final Logger LOG = LoggerFactory.getLogger(BootFile.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path MEMORY = Path.of("/dev/shm");

  private BootFile() {}

  /** Where no such file can be had it is empty at each start, which only costs a poll of peers. */
  static ChannelFile open(Path dataDirectory) throws IOException {
    try {
      return new ChannelFile(pathFor(dataDirectory));
    } catch (IOException e) {
      LOG.info("Restarts will wait for peers, as {} is not usable: {}", MEMORY, e.toString());
      Path scratch = Files.createTempFile("tidewater-boot", null);
      ChannelFile file = new ChannelFile(scratch);
      Files.delete(scratch);
      return file;
    }
  }

  /** The boot ID is in the name, so a file that somehow outlived a reboot is never read. */
  private static Path pathFor(Path dataDirectory) throws IOException {
    String bootId = Files.readString(BOOT_ID).strip();
    var owner = Files.getOwner(Path.of("/proc/self"));
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    Path folder = MEMORY.resolve("tidewater-" + owner.getName());
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
    if (!Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS).equals(owner)
        || !Files.getPosixFilePermissions(folder, LinkOption.NOFOLLOW_LINKS).equals(ownerOnly)) {
      throw new IOException(folder + " is open to other users");
    }
    String key = bootId + dataDirectory;
    return folder.resolve(UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).toString());
  }
}
