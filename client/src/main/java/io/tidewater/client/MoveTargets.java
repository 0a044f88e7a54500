package io.tidewater.client;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where SQS redrive policies may have moved the messages that left during a backup. */
final class MoveTargets {
  private static final String LABEL = "sqs:RedrivePolicy";
  private static final Pattern TARGET =
      Pattern.compile("\"deadLetterTargetArn\"\\s*:\\s*\"(?:[^\"]*:)?([^\":]+)\"");

  private final Map<String, Set<String>> bySource = new HashMap<>();

  /** A target counts even once its policy has changed. */
  void note(Map<TypeName, Policy> policies) {
    policies.forEach((name, policy) -> {
      Map<String, String> labels = policy.labels();
      Matcher target = TARGET.matcher(labels == null ? "" : labels.getOrDefault(LABEL, ""));
      if (target.find()) {
        bySource.computeIfAbsent(name.queue(), queue -> new HashSet<>()).add(target.group(1));
      }
    });
  }

  /** If so, no order of reading the queues is sure to find a message. */
  boolean leadsIntoLoop(String source) {
    return onwardFrom(Set.of(source)).stream()
        .anyMatch(queue -> onwardFrom(Set.of(queue)).contains(queue));
  }

  /** Each comes after every queue that leads to it. */
  List<String> inOrderFrom(Set<String> sources) {
    return onwardFrom(sources).stream()
        .sorted(Comparator.comparingInt(queue -> -onwardFrom(Set.of(queue)).size()))
        .toList();
  }

  private Set<String> onwardFrom(Set<String> sources) {
    Set<String> reached = new TreeSet<>();
    for (var open = new ArrayDeque<>(sources); !open.isEmpty(); ) {
      for (String target : bySource.getOrDefault(open.remove(), Set.of())) {
        if (reached.add(target)) {
          open.add(target);
        }
      }
    }
    return reached;
  }
}
