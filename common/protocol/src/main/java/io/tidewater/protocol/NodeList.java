package io.tidewater.protocol;

import java.util.List;

/** The members, as the control group sees them. */
public record NodeList(int formatVersion, int controlLeader, List<NodeView> nodes) {}
