package io.tidewater.log.limits;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.LimitMessage.Quiet;
import io.tidewater.protocol.message.LimitMessage.QuietWanted;
import java.util.Map;

/** Tells the next issuer how old this one's starts are, which it must otherwise take to be new. */
public final class StoppedIssuer {
  private final long term;
  private final Map<String, Long> quietSinceMillis;
  private final Platform platform;

  StoppedIssuer(long term, Map<String, Long> quietSinceMillis, Platform platform) {
    this.term = term;
    this.quietSinceMillis = quietSinceMillis;
    this.platform = platform;
  }

  public void receive(int from, QuietWanted wanted) {
    Long sinceMillis = quietSinceMillis.get(wanted.queue());
    if (sinceMillis != null && wanted.term() == term) {
      long millis = platform.clock().monotonicMillis() - sinceMillis;
      platform.network().send(from, new Quiet(wanted.shard(), wanted.queue(), term, millis));
    }
  }
}
