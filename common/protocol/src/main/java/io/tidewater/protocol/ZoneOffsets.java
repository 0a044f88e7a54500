package io.tidewater.protocol;

import java.util.List;

/**
 * A time zone's offsets from UTC, as the cluster has recorded them for a schedule. Nodes go by
 * these, since their JDKs may disagree.
 *
 * @param version that of the zone data which they were last taken from, such as {@code 2026a}
 * @param spans in order of time, and at least one. Each lasts until the next
 */
public record ZoneOffsets(String version, List<Span> spans) {
  /** An offset that holds from this second since 1970. */
  public record Span(long fromSecond, int offsetSeconds) {}
}
