package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * What a worker says of itself, for listings.
 *
 * @param id the same at every dispatcher, and in every poll of one worker
 * @param name may be empty
 * @param address empty, unless a gateway speaks for the worker
 * @param slots all that it has, however it divides them among dispatchers
 * @param queues how many its process works on. Only a poller that renews all its leases says so
 */
public record WorkerTag(
    long id,
    String name,
    String address,
    int slots,
    @Extension(value = 212, advisory = true) @Nullable Integer queues) {
  private static final int CHARS_MAX = 64;

  public WorkerTag(long id, String name, String address, int slots) {
    this(id, name, address, slots, null);
  }

  public WorkerTag withQueues(@Nullable Integer count) {
    return new WorkerTag(id, name, address, slots, count);
  }

  /** A poller has no connection of its own, so those of one name at one address count as one. */
  public static WorkerTag ofPoller(String queue, String name, String address, int max) {
    return new WorkerTag(JobKey.hashOf(queue + '\0' + name + '\0' + address), name, address, max);
  }

  /** Like a poller's ID, but the same in all its queues. */
  public long process() {
    return ofPoller("", name, address, 0).id;
  }

  /** The name is cut to fit. */
  public static String nameOf(String text) {
    return Excerpt.of(text, CHARS_MAX);
  }

  /** About the heap that it takes. */
  public int bytes() {
    return 96 + 2 * (name.length() + address.length());
  }

  /** What is wrong with it, or null. */
  public @Nullable String check() {
    return name.length() > CHARS_MAX || address.length() > CHARS_MAX
        ? "a worker's name must be at most " + CHARS_MAX + " characters"
        : null;
  }
}
