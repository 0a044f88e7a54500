package io.tidewater.dispatch.policy;

/** The jobs of one type that wait for a slot. */
public interface Demand {
  /** Whether it has a job that nothing but the lack of a slot holds back. */
  boolean canStart(long now);

  /** How long its next job has waited; 0 if there is none. */
  long waitedFor(long now);

  /** How many of its jobs are at hand. */
  int jobs();

  double weight();

  /** What the queue's other dispatchers should know of the type. */
  void strikesChanged(int strikes);
}
