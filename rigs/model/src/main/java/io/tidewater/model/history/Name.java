package io.tidewater.model.history;

import org.jspecify.annotations.Nullable;

/** Each queue has its own IDs, and so has each of its order keys. */
public record Name(String queue, String id, @Nullable String orderKey) {
  public Name(String queue, String id) {
    this(queue, id, null);
  }

  public boolean sharesKeyWith(Name other) {
    return orderKey != null && orderKey.equals(other.orderKey) && queue.equals(other.queue);
  }

  @Override
  public String toString() {
    return queue + "/" + (orderKey == null ? "" : orderKey + "/") + id;
  }
}
