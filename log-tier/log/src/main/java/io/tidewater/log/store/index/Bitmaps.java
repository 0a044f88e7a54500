package io.tidewater.log.store.index;

import io.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** Roaring bitmaps as bytes. */
public final class Bitmaps {
  private Bitmaps() {}

  public static byte[] toBytes(RoaringBitmap bitmap) {
    bitmap.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(bytes);
    return bytes.array();
  }

  public static RoaringBitmap fromBytes(byte[] bytes) {
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      throw new MalformedException("malformed bitmap", e);
    }
    return bitmap;
  }
}
