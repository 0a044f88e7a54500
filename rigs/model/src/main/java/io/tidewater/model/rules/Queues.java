package io.tidewater.model.rules;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Exchange;
import java.util.List;

/** SQS finds a queue that has had a job through any interface, and none that nobody has used. */
record Queues(List<Exchange> history) {
  void check(Exchange exchange) {
    if (!(exchange.call() instanceof Call.FindQueue(String queue))) {
      return;
    }
    if (!exchange.allows(new Answer.Count(1))
        && history.stream().anyMatch(each -> each.precedes(exchange) && hadJob(each, queue))) {
      throw new Mismatch(exchange, "it has had a job");
    }
    if (!exchange.allows(new Answer.Count(0))
        && history.stream().noneMatch(each -> !exchange.precedes(each) && mayMake(each, queue))) {
      throw new Mismatch(exchange, "it has had no job and no default policy");
    }
  }

  private static boolean hadJob(Exchange exchange, String queue) {
    return exchange.call() instanceof Call.Enqueue call
        && call.name().queue().equals(queue)
        && !exchange.isUnknown()
        && exchange.allows(new Answer.Saved());
  }

  private static boolean mayMake(Exchange exchange, String queue) {
    return switch (exchange.call()) {
      case Call.Enqueue call -> call.name().queue().equals(queue);
      case Call.SetPolicy call -> call.queue().equals(queue) && call.type().equals("*");
      default -> false;
    };
  }
}
