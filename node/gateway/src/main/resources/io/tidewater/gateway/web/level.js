export const HISTORY_MS = 10 * 60_000;
export const TREND_MS = 20_000;

/** Between the samples that are kept from before the last `TREND_MS`. */
const SPACING_MS = 4000;

/** A fall that is over this soon is one step, which tells nothing of the next. */
const STEP_MS = 8000;

/** A pace is measured over a fall of so many steps or swings, if there has been one. */
const STEPS = 5;

/** A quantity that may run out, such as a backlog or a disk's room. It may fall in steps, or swing. */
export class Level {
  #times = [];
  #values = [];

  add(time, value) {
    const [times, values] = [this.#times, this.#values];
    const drop = (at) => [times, values].map((list) => list.splice(at, 1));
    times.push(time);
    values.push(value);
    while (time - times[0] > HISTORY_MS) drop(0);
    const aged = times.findLastIndex((at) => time - at > TREND_MS);
    if (aged > 0 && times[aged] - times[aged - 1] < SPACING_MS) drop(aged);
  }

  /**
   * Gives `perSecond`, its change, and `endsInMs`, which is infinite unless it is falling, and absent while it is too soon to tell.
   * Up to `patienceMs` without a change is only the wait for a step. A fall must outdo earlier swings, unless it is over `doubtMax`.
   */
  outlook({ patienceMs = 0, doubtMax = Infinity } = {}) {
    const [times, values] = [this.#times, this.#values];
    const [now, value] = [times.at(-1), values.at(-1)];
    if (values.every((each) => each === value) && now - times[0] <= patienceMs) return {};

    const peak = values.indexOf(Math.max(...values));
    const swing = deepestDip(values);
    const recent = times.findIndex((time) => now - time <= TREND_MS);
    if (values[peak] - value <= Math.min(2 * swing, doubtMax)) {
      return { endsInMs: Infinity, perSecond: Math.max(0, this.#slopeFrom(swing ? 0 : recent)) };
    }

    const step = Math.max(...values.slice(peak).map((each, i, since) => each - (since[i + 1] ?? each)));
    const enough = STEPS * Math.max(step, deepestDip(values.slice(peak)));
    const from = Math.max(
      peak,
      values.findLastIndex((each, i) => i <= recent && each - value >= enough),
    );
    const marks = [1, 2, 3, 4, 5, 6, 7, 8, 9].map((tenths) => this.#crossing(from, values[from] - ((values[from] - value) * tenths) / 10));
    const gapMs = Math.max(...marks.slice(1).map((mark, i) => mark - marks[i]));
    if (now - marks.at(-1) > Math.max(TREND_MS, patienceMs, 2.5 * gapMs)) return { endsInMs: Infinity, perSecond: 0 };
    if (now - marks.at(-1) > Math.max(TREND_MS, 2.5 * gapMs)) return {};
    if (marks.at(-1) - marks[0] < Math.min(STEP_MS, (now - times[peak]) / 3)) return {};

    // A line through steps is truest if it begins midway between two, though not in the rise to the peak.
    const midway = Math.max(
      0,
      times.findLastIndex((time) => time <= marks[0] - gapMs / 2),
    );
    const perSecond = this.#slopeFrom(midway > from || values[midway] >= values[from] - step ? midway : from);
    return { endsInMs: perSecond < 0 ? (-1000 * value) / perSecond : Infinity, perSecond };
  }

  /** When it first fell to this level. */
  #crossing(from, level) {
    const [times, values] = [this.#times, this.#values];
    const at = values.findIndex((value, i) => i > from && value <= level);
    return times[at] - ((times[at] - times[at - 1]) * (level - values[at])) / (values[at - 1] - values[at]);
  }

  /** By least squares. */
  #slopeFrom(from) {
    const [times, values] = [this.#times.slice(from), this.#values.slice(from)];
    const total = (term) => times.reduce((sum, time, i) => sum + term((time - times[0]) / 1000, values[i] - values[0]), 0);
    const middle = total((second) => second) / times.length;
    return total((second, value) => (second - middle) * value) / total((second) => (second - middle) ** 2) || 0;
  }
}

/** The most that it has fallen and then risen again. */
function deepestDip(values) {
  let [highest, lowestSince, deepest] = [-Infinity, Infinity, 0];
  for (const value of values) {
    deepest = Math.max(deepest, Math.min(highest, value) - lowestSince);
    lowestSince = value >= highest ? value : Math.min(lowestSince, value);
    highest = Math.max(highest, value);
  }
  return deepest;
}
