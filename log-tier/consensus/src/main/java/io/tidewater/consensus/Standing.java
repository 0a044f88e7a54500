package io.tidewater.consensus;

import io.tidewater.consensus.state.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a settled replica hands to the one that takes its place in the same process. It is never
 * stored: memory can vouch for a replica, and a disk cannot.
 *
 * @param floor it has acknowledged nothing beyond this
 * @param givenUp if not null, the group may go on at a risk, and without these nodes
 */
public record Standing(
    int group, Run run, long term, Position floor, @Nullable List<Integer> givenUp) {}
