package io.tidewater.control;

/** Decides the next step toward a healthy, balanced cluster. It is a pure function. */
final class Planner {
  private Planner() {}

  /** The steps are in order of urgency, since each uses up what copying the nodes can bear. */
  static void plan(Draft draft, Survey taken) {
    MemberPlan.plan(draft, taken);
    // The first node of a batch to join ends the calm at once, not at the next plan.
    Survey survey = draft.delta().members().isEmpty() ? taken : taken.disturbed();
    MovePlan.finishMoves(draft, survey);
    Placement placement = new Placement(draft, survey);
    MovePlan moves = new MovePlan(draft, survey, placement);
    ShardPlan shards = new ShardPlan(draft, survey, placement);
    moves.sizeControlGroup();
    moves.replaceLostReplicas();
    shards.foundFirstShards();
    shards.advanceFormingShards();
    if (draft.base().coversAllHashes()) {
      if (!survey.pacing().splits() || !shards.startSplits()) {
        moves.balance();
      }
      LeaderPlan.plan(draft, survey);
      if (survey.pacing().splits() && !draft.hasChanges()) {
        shards.splitForEvenness();
      }
      WidthPlan.plan(draft, survey);
    }
  }
}
