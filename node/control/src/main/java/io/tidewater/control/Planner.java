package io.tidewater.control;

/** Decides the next step toward a healthy, balanced cluster. It is a pure function. */
final class Planner {
  private Planner() {}

  /** The steps are in order of urgency, since each uses up what copying the nodes can bear. */
  static void plan(Draft draft, Survey taken) {
    MemberPlan.plan(draft, taken);
    // The first node of a batch to join ends the calm at once, not at the next plan.
    Survey survey = draft.delta().members().isEmpty() ? taken : taken.disturbed();
    Copies.finishMoves(draft, survey);
    Placement placement = new Placement(draft, survey);
    Zones zones = new Zones(draft, survey, placement);
    new ControlSeats(draft, survey, zones).plan();
    NewShards newShards = new NewShards(draft, survey, placement, zones);
    newShards.foundFirstShards();
    newShards.advanceFormingShards();
    if (!draft.base().coversAllHashes()) {
      return;
    }
    Layout layout = new Layout(draft, survey);
    Copies copies = new Copies(draft, survey);
    Splits splits = new Splits(draft, survey, layout);
    layout.needed().forEach(copies::start);
    splits.forLostCopies().forEach(copies::splitForLostCopy);
    // A split puts half a shard where it is wanted, and a move before it would copy that twice.
    if (!copies.startSplits(splits.needed())) {
      layout.balancing().forEach(copies::start);
    }
    LeaderPlan.plan(draft, survey);
    if (!draft.hasChanges()) {
      copies.startSplits(splits.forStrainedLeaders());
    }
    RoomPlan room = new RoomPlan(draft, survey);
    InterimLeaders.plan(draft, survey, room);
    SeatPlan.plan(draft, survey, room);
  }
}
