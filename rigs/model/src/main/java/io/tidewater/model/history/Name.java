package io.tidewater.model.history;

/** Each queue has its own IDs. */
public record Name(String queue, String id) {
  @Override
  public String toString() {
    return queue + "/" + id;
  }
}
