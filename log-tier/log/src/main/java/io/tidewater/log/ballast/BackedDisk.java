package io.tidewater.log.ballast;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Index;
import io.tidewater.platform.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** A disk that is full only once its {@link Ballast} is spent. */
record BackedDisk(Disk disk, Ballast ballast) implements Disk {
  @Override
  public DiskFile open(String name) throws IOException {
    DiskFile[] opened = new DiskFile[1];
    // Even an empty file may need a block of its folder.
    ballast.back(0, () -> opened[0] = disk.open(name));
    return new BackedFile(opened[0], ballast);
  }

  @Override
  public ReadableFile openShared(String name) throws IOException {
    return disk.openShared(name);
  }

  @Override
  public boolean isCached(String name, long position, int length) {
    return disk.isCached(name, position, length);
  }

  @Override
  public List<String> list(String folder) throws IOException {
    return disk.list(folder);
  }

  @Override
  public void delete(String name) throws IOException {
    if (!ballast.adopt(name)) {
      disk.delete(name);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from, to);
    ballast.level();
  }

  @Override
  public boolean link(String existing, String name) throws IOException {
    boolean[] linked = new boolean[1];
    ballast.back(0, () -> linked[0] = disk.link(existing, name));
    return linked[0];
  }

  @Override
  public boolean isLinked(String name) throws IOException {
    return disk.isLinked(name);
  }

  @Override
  public void syncFolder(String folder) throws IOException {
    disk.syncFolder(folder);
  }

  @Override
  public void moveFolder(String from, String to) throws IOException {
    // The folder that it moves into may be new.
    ballast.back(0, () -> disk.moveFolder(from, to));
  }

  @Override
  public void deleteFolder(String folder) throws IOException {
    disk.deleteFolder(folder);
    ballast.level();
  }

  @Override
  public Index openOldIndex(String folder) throws IOException {
    return disk.openOldIndex(folder);
  }

  @Override
  public void syncAll() throws IOException {
    disk.syncAll();
  }

  @Override
  public long usedBytes(String folder) throws IOException {
    return disk.usedBytes(folder);
  }

  @Override
  public void makeRoom(long bytes) throws IOException {
    ballast.makeRoom(bytes);
  }

  @Override
  public long quotaBytes() {
    return ballast.quotaBytes();
  }

  @Override
  public long usableBytes() throws IOException {
    return disk.usableBytes();
  }

  private record BackedFile(DiskFile file, Ballast ballast) implements DiskFile {
    @Override
    public void write(long position, ByteBuffer bytes) throws IOException {
      ballast.back(bytes.remaining(), () -> file.write(position, bytes.slice()));
      bytes.position(bytes.limit());
    }

    @Override
    public void writeUncached(long position, ByteBuffer bytes) throws IOException {
      ballast.back(bytes.remaining(), () -> file.writeUncached(position, bytes.slice()));
      bytes.position(bytes.limit());
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      file.read(position, into);
    }

    @Override
    public void prefetch(long position, int length) {
      file.prefetch(position, length);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
      ballast.level();
    }

    @Override
    public boolean punch(long from, long to) throws IOException {
      boolean freed = file.punch(from, to);
      ballast.level();
      return freed;
    }

    @Override
    public long usedBytes() throws IOException {
      return file.usedBytes();
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
