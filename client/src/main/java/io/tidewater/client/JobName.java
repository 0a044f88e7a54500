package io.tidewater.client;

import io.tidewater.protocol.Job;

/** What a job is looked up by. */
record JobName(String queue, String id) {
  static JobName of(Job job) {
    return new JobName(job.queue(), job.id());
  }
}
