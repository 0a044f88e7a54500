package io.tidewater.cli;

import io.tidewater.client.Admin;
import io.tidewater.gateway.cluster.UnknownQueues;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command on the settings of one queue, whose name may be misspelt. */
abstract class QueueCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "QUEUE")
  String queue = "";

  @Option(
      names = "--new-queue",
      description = "The queue has yet to have its first job or policy, and is not misspelt.")
  private boolean isNew;

  /** Whether it is usual to run this before the queue's first job. */
  boolean suitsNewQueue() {
    return false;
  }

  /** It comes before the change, which would make the queue known. */
  void checkQueue(Admin admin) {
    if (isNew || !UnknownQueues.includes(admin.async(), queue).join()) {
      return;
    }
    if (!suitsNewQueue()) {
      throw new UserError(UnknownQueues.describe(queue) + ", or add --new-queue");
    }
    output.note("Note: " + UnknownQueues.describe(queue) + " unless it is new.");
  }
}
