package io.tidewater.protocol.mirror;

/** What a shard knows of a standby that copies it. Of several answers, the latest here counts. */
public enum KnownStandby {
  /** The shard's leader has yet to apply its log. */
  UNKNOWN,
  NONE,
  /** It needs no older format. */
  CURRENT,
  /** It has not pulled for a minute, and may be gone for good. */
  OLDER_AND_SILENT,
  /** It is not known to have the newest format. */
  OLDER
}
