package io.tidewater.simulator.cluster;

import io.tidewater.simulator.history.History;
import io.tidewater.simulator.history.QuotaAudit;
import io.tidewater.simulator.history.RelayAudit;
import io.tidewater.simulator.history.RunAudit;
import io.tidewater.world.World;

/** The record of a run and the checkers that follow it. */
public record Audits(History history, RunAudit runs, RelayAudit relays, QuotaAudit quota) {
  static Audits of(World world, Scenario scenario, RelayAudit.Terms terms) {
    History history = new History(world);
    return new Audits(
        history,
        new RunAudit(history, world),
        new RelayAudit(history, terms),
        new QuotaAudit(history, Math.min(scenario.quotaBytes(), scenario.fileSystemBytes())));
  }
}
