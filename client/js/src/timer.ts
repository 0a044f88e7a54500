const TIMER_MS_MAX = 2 ** 31 - 1;

/** `setTimeout` would take a longer time for a millisecond. */
export const timer = (action: () => void, ms: number) => setTimeout(action, Math.min(Math.max(ms, 1), TIMER_MS_MAX));
