package io.tidewater.client;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The queues into which SQS redrive policies move messages. Below cluster format 4, a move saves
 * its copy before it ends the original, so a backup that reads each target after its sources finds
 * one or the other.
 */
final class MoveTargets {
  private static final String LABEL = "sqs:RedrivePolicy";
  private static final Pattern TARGET =
      Pattern.compile("\"deadLetterTargetArn\":\"(?:[^\"]*:)?([\\w-]+)\"");

  private MoveTargets() {}

  /** Each comes after every queue that leads to it, unless it also leads back there. */
  static List<String> inOrder(Map<TypeName, Policy> policies) {
    Map<String, String> targetBySource = new HashMap<>();
    policies.forEach((name, policy) -> {
      Map<String, String> labels = policy.labels();
      Matcher target = TARGET.matcher(labels == null ? "" : labels.getOrDefault(LABEL, ""));
      if (target.find()) {
        targetBySource.put(name.queue(), target.group(1));
      }
    });
    return new TreeSet<>(targetBySource.values())
        .stream()
            .sorted(Comparator.comparingInt(queue -> -countOnward(queue, targetBySource)))
            .toList();
  }

  private static int countOnward(String first, Map<String, String> targetBySource) {
    Set<String> reached = new HashSet<>();
    String queue = first;
    while (queue != null && reached.add(queue)) {
      queue = targetBySource.get(queue);
    }
    return reached.size();
  }
}
