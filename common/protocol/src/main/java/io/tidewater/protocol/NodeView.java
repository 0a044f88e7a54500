package io.tidewater.protocol;

/**
 * A member as the control group's leader sees it. A drained one has no replicas and is not in
 * {@code control}.
 *
 * @param responsive whether its heartbeats arrive
 * @param formatVersionMax the newest format that its program reads; 0 if that is not known
 */
public record NodeView(
    ClusterMap.Member member,
    boolean responsive,
    boolean ready,
    boolean control,
    int replicas,
    int leaderships,
    long diskBytes,
    long diskQuotaBytes,
    int formatVersionMax) {}
