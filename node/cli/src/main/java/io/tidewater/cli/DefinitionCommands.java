package io.tidewater.cli;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.DefinitionForms;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.Defined;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** The steps of {@code list}, {@code set} and {@code delete}, for limits and schedules alike. */
final class DefinitionCommands {
  private DefinitionCommands() {}

  /** How one kind of definition is shown and deleted. */
  record Kind(
      Function<Defined, String> table,
      Function<Defined, JsonObject> all,
      BiFunction<Defined, String, @Nullable JsonObject> one,
      BiFunction<AsyncAdmin, String, CompletableFuture<Boolean>> delete) {}

  abstract static class ListAll extends ClientCommand {
    private final Kind kind;

    ListAll(Kind kind) {
      this.kind = kind;
    }

    @Override
    boolean run(Tidewater client) {
      Defined defined = client.admin().async().definitions("").join();
      output.print(kind.all.apply(defined), kind.table.apply(defined));
      return true;
    }
  }

  abstract static class Put extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    private final Kind kind;

    Put(Kind kind) {
      this.kind = kind;
    }

    abstract CompletableFuture<Defined> put(AsyncAdmin admin, String name);

    @Override
    boolean run(Tidewater client) {
      Defined defined = put(client.admin().async(), name).join();
      output.print(
          Objects.requireNonNullElse(
              kind.one.apply(defined, name), DefinitionForms.deleted(name, true)),
          kind.table.apply(defined));
      return true;
    }
  }

  abstract static class Delete extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    private final Kind kind;

    Delete(Kind kind) {
      this.kind = kind;
    }

    @Override
    boolean run(Tidewater client) {
      boolean existed = kind.delete.apply(client.admin().async(), name).join();
      output.print(
          DefinitionForms.deleted(name, existed),
          existed ? "Deleted." : "Nothing has the name " + name + ", so nothing was deleted.");
      return true;
    }
  }
}
