package io.tidewater.protocol.mirror;

/**
 * Whether a primary has a standby that is not known to have the newest format. Of several shards'
 * answers, the latest in this order counts.
 */
public enum OlderStandby {
  /** The shard's leader has yet to apply its log. */
  UNKNOWN,
  NONE,
  /** It has not pulled for a minute, and may be gone for good. */
  SILENT,
  HEARD
}
