package io.tidewater.gateway.api;

import io.tidewater.client.Backups;
import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.cluster.Audited;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.cluster.UntilHangUp;
import io.tidewater.gateway.http.AuditLine;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.access.Right;
import io.tidewater.protocol.access.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Streams a backup out, or in. The bytes are those of the file that the command line uses. */
final class BackupApi {
  /** Each holds some megabytes of jobs, which no other budget counts. */
  private final Semaphore turn = new Semaphore(1);

  CompletableFuture<Response> backUp(Call call) {
    AuditLine line = call.request().beginAudit(call.cluster().token(), "GET /v1/backup");
    return Audited.answer(line, () -> backUp(call, line));
  }

  private CompletableFuture<Response> backUp(Call call, AuditLine line) {
    checkRights(call);
    // Once the reply has begun it can no longer say that the cluster does not answer.
    return call.cluster()
        .admin()
        .presentTopology()
        .thenApply(topology -> {
          Closure closure = Closure.of(topology.map());
          if (closure != null && closure != Closure.REPLACED) {
            throw new HttpError(503, closure.code(), closure.reason());
          }
          takeTurn();
          Response.LongBody body = out -> write(backupsOf(call), out, line);
          return new Response(200, "application/octet-stream", Map.of(), body, turn::release);
        });
  }

  CompletableFuture<Response> restore(Call call) {
    checkRights(call);
    boolean merge = call.flag("merge");
    boolean dryRun = call.flag("dry_run");
    takeTurn();
    return CompletableFuture.supplyAsync(
        () -> read(backupsOf(call), call.request().upload(), merge, dryRun),
        Thread.ofVirtual().name("tidewater-restore")::start);
  }

  static CompletableFuture<Response> abandon(Call call) {
    checkRights(call);
    return CompletableFuture.supplyAsync(
            backupsOf(call)::abandonRestore, Thread.ofVirtual().name("tidewater-restore")::start)
        .thenApply(
            wasClosed -> Response.json(out -> out.writeBooleanProperty("abandoned", wasClosed)));
  }

  private void write(Backups backups, OutputStream out, AuditLine line) throws IOException {
    try {
      List<String> flaws = backups.write(out, _ -> {}).flaws();
      if (!flaws.isEmpty()) {
        throw new IOException(String.join("; ", flaws));
      }
    } finally {
      line.write(null);
      turn.release();
    }
  }

  private Response read(Backups cluster, InputStream in, boolean merge, boolean dryRun) {
    List<String> kept = new ArrayList<>();
    Backups backups = cluster.onDifference(kept::add);
    AtomicLong restored = new AtomicLong();
    try {
      long jobs = dryRun ? backups.check(in, merge) : backups.restore(in, merge, restored::set);
      return Response.json(out -> {
        out.writeNumberProperty("restored", jobs);
        if (!kept.isEmpty()) {
          out.writeArrayPropertyStart("kept_settings");
          kept.forEach(out::writeString);
          out.writeEndArray();
        }
        if (dryRun) {
          out.writeBooleanProperty("dry_run", true);
        }
      });
    } catch (IOException e) {
      throw after(restored.get(), merge, HttpError.invalid(String.valueOf(e.getMessage())));
    } catch (TidewaterException e) {
      throw after(restored.get(), merge, Failures.explain(e));
    } finally {
      turn.release();
    }
  }

  private static HttpError after(long restored, boolean merge, HttpError error) {
    String rest =
        "; %d jobs were restored before that, so send the backup again%s"
            .formatted(restored, merge ? "" : ", or open the cluster with DELETE /v1/restore");
    return new HttpError(
        error.status(), error.code(), error.message() + (restored > 0 ? rest : ""));
  }

  /** Nodes check too, but a caller without the right must not take the turn. */
  private static void checkRights(Call call) {
    Token token = call.cluster().token();
    if (token != null && !token.allows(Right.ADMIN, Token.EVERY_QUEUE)) {
      throw new HttpError(403, "forbidden", token + " lacks the admin right on *");
    }
  }

  private void takeTurn() {
    if (!turn.tryAcquire()) {
      throw new HttpError(
          503, "busy", "this node is serving a backup or a restore already; ask another");
    }
  }

  private static Backups backupsOf(Call call) {
    return call.cluster().client().admin().backups().onBehalfOf(new UntilHangUp(call.request()));
  }
}
