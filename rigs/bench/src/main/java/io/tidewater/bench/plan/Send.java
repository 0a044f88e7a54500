package io.tidewater.bench.plan;

/**
 * One planned enqueue. The copies of a repeated job take the numbers right after its own.
 *
 * @param original the number of the first send of this ID
 * @param originalSeconds when that one is sent
 */
public record Send(
    int number, double atSeconds, int producer, int group, int original, double originalSeconds) {}
