package io.tidewater.gateway.metrics;

import java.util.concurrent.atomic.LongAdder;

/** What has become of the lines that this process has logged and nobody has read. */
public final class LogLines {
  public static final LogLines OF_PROCESS = new LogLines();

  public final LongAdder waiting = new LongAdder();
  public final LongAdder droppedAudit = new LongAdder();
  public final LongAdder droppedOther = new LongAdder();
}
