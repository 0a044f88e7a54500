package io.tidewater.model.rules;

/** So many calls on one ID overlap, or have unknown answers, that the model gives up from there. */
public final class Undecided extends RuntimeException {
  Undecided() {
    super("one ID has too many possible states");
  }
}
