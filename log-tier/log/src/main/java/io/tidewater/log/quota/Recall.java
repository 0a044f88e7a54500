package io.tidewater.log.quota;

/** Lowers each shard's allowance to what it needs, and so much more. */
public record Recall(long spareBytes) {
  static final Recall NOTHING = new Recall(Long.MAX_VALUE);

  /** It leaves a shard not even the room that its finishing jobs free. */
  static final Recall EVERYTHING = new Recall(0);

  public long leaves(long allowedBytes, long neededBytes) {
    return spareBytes == 0 ? 0 : neededBytes + Math.min(allowedBytes - neededBytes, spareBytes);
  }

  boolean takesFrom(Holding holding) {
    return leaves(holding.allowedBytes(), holding.neededBytes()) < holding.allowedBytes();
  }
}
