package io.tidewater.protocol;

/**
 * The run that completed a job, as its dispatcher saw it.
 *
 * @param worker its worker's name, or else its address
 * @param millis from the start of its lease until its outcome
 */
public record LastRun(String worker, long millis) {}
