// The three charts, and the span of time that they share.
import { drawChart } from './chart.js';
import { $ } from './dom.js';
import { count, duration } from './format.js';

const CHARTS = [
  ['#rate-chart', count, ['enqueued', 'in', 'second'], ['completed', 'done', 'accent'], ['failed', 'failed', 'bad']],
  ['#backlog-chart', count, ['waiting', 'waiting', 'accent'], ['delayed', 'delayed', 'second']],
  ['#age-chart', duration, ['oldest', 'age', 'warn']],
];
const SPAN_MS_MIN = 30_000;
const buttons = new Map([...document.querySelectorAll('#ranges button')].map((button) => [60_000 * button.dataset.minutes, button]));
const view = { points: [], began: undefined, chosenMs: undefined, pointedShare: undefined };

/** Until a range is chosen, it is the shortest that shows some calm before `began`. */
export function showCharts(points, began) {
  change({ points, began });
}

function change(part) {
  const { points, began, chosenMs, pointedShare } = Object.assign(view, part);
  if (points.length === 0) return;
  const to = points.at(-1).time;
  const ranges = [...buttons.keys()];
  const rangeMs = chosenMs ?? ranges.find((ms) => 1.1 * (to - (began ?? to)) < ms) ?? ranges.at(-1);
  for (const [ms, button] of buttons) button.ariaPressed = ms === rangeMs;
  const shown = points.filter(({ time }) => to - time <= rangeMs);
  const from = Math.min(shown[0].time, to - SPAN_MS_MIN);
  for (const [id, format, ...series] of CHARTS) {
    const figure = $(id);
    const shareAt = drawChart(figure, shown, series, format, { from, to, began, pointedShare });
    figure.onpointermove = figure.onpointerdown = ({ clientX }) => change({ pointedShare: shareAt(clientX) });
    figure.onpointerleave = () => change({ pointedShare: undefined });
  }
}

for (const [chosenMs, button] of buttons) button.onclick = () => change({ chosenMs });
addEventListener('resize', () => change({}));
