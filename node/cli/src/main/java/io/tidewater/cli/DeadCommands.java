package io.tidewater.cli;

import io.tidewater.protocol.Operation;
import picocli.CommandLine.Command;

@Command(
    name = "dead",
    header = "List, redrive and delete dead letters.",
    subcommands = {
      DeadCommands.ListDead.class,
      DeadCommands.Redrive.class,
      DeadCommands.Delete.class
    })
final class DeadCommands {
  @Command(
      name = "list",
      header = "List dead letters with their last errors.",
      description = "With --json each is a line, payload included.")
  static final class ListDead extends ListCommand {
    ListDead() {
      super("DIED");
    }

    @Override
    Operation operation() {
      return Operation.LIST_DEAD;
    }
  }

  @Command(
      name = "redrive",
      header = "Run dead letters again, from attempt 1.",
      description =
          "One whose ID is in use, or whose payload was replaced, stays dead. A salvaged one needs"
              + " --key if its ID has several, has had a later job, or is remembered."
              + " So does a final job whose parts were lost. --batch includes inner batches.")
  static final class Redrive extends BulkCommand {
    Redrive() {
      super(Operation.REDRIVE, "redriven");
    }
  }

  @Command(name = "delete", header = "Remove dead letters for good.")
  static final class Delete extends BulkCommand {
    Delete() {
      super(Operation.DELETE_DEAD, "deleted");
    }
  }
}
