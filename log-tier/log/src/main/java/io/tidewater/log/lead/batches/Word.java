package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage;

/** One batch's place in a message that a node has sent. */
record Word(int node, BatchMessage.Tell message, int place) {
  BatchMessage.Ends ends() {
    return message.ends().get(place);
  }
}
