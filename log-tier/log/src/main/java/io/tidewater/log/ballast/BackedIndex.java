package io.tidewater.log.ballast;

import io.tidewater.platform.Index;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An index that finds the disk full only once its {@link Ballast} is spent. */
record BackedIndex(Index index, Ballast ballast) implements Index {
  @Override
  public void write(List<Change> changes) throws IOException {
    ballast.back(0, () -> index.write(changes));
  }

  @Override
  public byte @Nullable [] get(byte[] key) throws IOException {
    return index.get(key);
  }

  @Override
  public byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    return index.read(key, from, to);
  }

  @Override
  public void compact(byte[] from, byte[] to) throws IOException {
    ballast.back(0, () -> index.compact(from, to));
  }

  @Override
  public void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException {
    index.hop(from, toExclusive, visitor);
  }

  @Override
  public void dropFormatOneIds() throws IOException {
    ballast.back(0, index::dropFormatOneIds);
  }

  @Override
  public long diskBytes() throws IOException {
    return index.diskBytes();
  }
}
