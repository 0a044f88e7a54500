/** The crash suspects that this process runs. Each dispatcher keeps its own apart, and only the process sees them all. */
const turns = new Map<string, { dispatcher: number | undefined; endsAt: number }>();

/** False for a suspect that must go back, as one from another dispatcher has its turn. */
export function admit({ lease, turn_ms, dispatcher }: { lease: string; turn_ms?: number; dispatcher?: number }): boolean {
  if (turn_ms === undefined) return true;
  const now = performance.now();
  if ([...turns.values()].some((other) => other.dispatcher !== dispatcher && other.endsAt > now)) return false;
  turns.set(lease, { dispatcher, endsAt: now + turn_ms });
  return true;
}

export function endTurn(lease: string): void {
  turns.delete(lease);
}
