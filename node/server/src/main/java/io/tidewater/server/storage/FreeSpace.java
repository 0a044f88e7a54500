package io.tidewater.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How much this process can still write to a folder's file system.
 *
 * @param ownBlocks what ext4 keeps even from root, if the kernel says
 */
record FreeSpace(Path folder, @Nullable Long ownBlocks) {
  static final long EXT_TYPE = 0xEF53;

  /** By default ext4 keeps 2% of its blocks for itself, up to this many. */
  private static final long EXT_OWN_BLOCKS_MAX = 4_096;

  private static final long FEW_INODES = 1_024;

  /** An index that opens needs several new files at once. */
  private static final long SPARE_INODES = 4;

  /** The size of a file of the ballast, which thus gives back as much as it held. */
  private static final long BYTES_PER_INODE = 1 << 20;

  private static final boolean IS_ROOT = Libc.isRoot() && ownsEveryUser();

  FreeSpace(Path folder) {
    this(folder, ownBlocksAt(folder, Path.of("/sys")));
  }

  /** They cannot be worked out, as statfs leaves out the blocks for metadata, which count too. */
  static @Nullable Long ownBlocksAt(Path folder, Path sys) {
    try {
      Path device = sys.resolve("dev/block").resolve(deviceOf(folder)).toRealPath().getFileName();
      return Long.valueOf(
          Files.readString(sys.resolve("fs/ext4/" + device + "/reserved_clusters")).strip());
    } catch (IOException | UnsupportedOperationException | NumberFormatException _) {
      return null;
    }
  }

  /** Its major and minor numbers, as Linux packs them. */
  static String deviceOf(Path folder) throws IOException {
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    return ((device >> 8) & 0xFFF) + ":" + ((device & 0xFF) | ((device >> 12) & 0xFFF00));
  }

  long usableBytes() {
    Libc.FileSystem system = Libc.statfs(folder);
    return system == null
        ? folder.toFile().getUsableSpace()
        : usableBytes(system, IS_ROOT, ownBlocks);
  }

  static long usableBytes(Libc.FileSystem system, boolean root, @Nullable Long ownBlocks) {
    long blocks = system.availableBlocks();
    if (root && system.type() == EXT_TYPE) {
      long guess = Math.min(system.blocks() / 50, EXT_OWN_BLOCKS_MAX);
      blocks = Math.max(blocks, system.freeBlocks() - Objects.requireNonNullElse(ownBlocks, guess));
    }
    long bytes = blocks * system.blockBytes();
    // A file system with no limit on its inodes says that it has none, or -1.
    boolean few =
        system.inodes() > 0 && system.freeInodes() >= 0 && system.freeInodes() < FEW_INODES;
    return few
        ? Math.clamp((system.freeInodes() - SPARE_INODES) * BYTES_PER_INODE, 0, bytes)
        : bytes;
  }

  /** The root of a user namespace gets none of the blocks that are kept for root. */
  private static boolean ownsEveryUser() {
    try {
      return Files.readString(Path.of("/proc/self/uid_map"))
          .matches("\\s*0\\s+0\\s+4294967295\\s*");
    } catch (IOException _) {
      return false;
    }
  }
}
