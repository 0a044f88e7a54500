import { el, svg } from './dom.js';
import { clock } from './format.js';

const LABEL_CHAR_WIDTH = 7.5;
const LABEL_GAP = 8;
const TIME_LABEL_WIDTH = 70;
const TIME_STEPS_S = [10, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800];
const TOP = 8;
const BOTTOM = 128;

/** No line is drawn across a longer silence than this, beyond the points' own spans. */
const GAP_MS = 25_000;

/**
 * Draws the points in a figure. Each series is `[field, label, tone]`. The legend has the last point's values, or those at
 * `pointedShare` of the way across. Returns a function that gives that share for a place on the screen.
 */
export function drawChart(figure, points, series, format, { from, to, began, pointedShare }) {
  const canvas = figure.querySelector('svg');
  const { width, left: edge } = canvas.getBoundingClientRect();
  const top = roundUp(Math.max(...points.flatMap((point) => series.map(([field]) => point[field]))));
  const labelOf = (value) => (value ? format(value) : '0');
  const left = LABEL_GAP + LABEL_CHAR_WIDTH * Math.max(labelOf(top / 2).length, labelOf(top).length);
  const x = (time) => Number((left + ((time - from) / (to - from)) * (width - left)).toFixed(1));
  const y = (value) => (BOTTOM - (value / top) * (BOTTOM - TOP)).toFixed(1);
  const upright = (time, kind) => svg('line', { class: kind, x1: x(time), x2: x(time), y1: TOP, y2: BOTTOM });

  const grid = [0, top / 2, top].flatMap((value) => [
    svg('line', { x1: left, x2: width, y1: y(value), y2: y(value) }),
    svg('text', { x: left - LABEL_GAP, y: y(value), dy: 4, 'text-anchor': 'end' }, labelOf(value)),
  ]);
  const traces = series.toReversed().flatMap(([field, , tone]) =>
    unbrokenRuns(points).flatMap((run) => {
      const line = run.map((point) => `${x(point.time)},${y(point[field])}`).join(' ');
      return [
        svg('polygon', { class: `area ${tone}`, points: `${x(run[0].time)},${BOTTOM} ${line} ${x(run.at(-1).time)},${BOTTOM}` }),
        svg('polyline', { class: `trace ${tone}`, points: line }),
      ];
    }),
  );
  const times = roundTimes(from, to, (width - left) / TIME_LABEL_WIDTH)
    .filter(([time]) => x(time) > TIME_LABEL_WIDTH / 2 && x(time) < width - TIME_LABEL_WIDTH / 3)
    .map(([time, label]) => svg('text', { x: x(time), y: BOTTOM + 18, 'text-anchor': 'middle' }, label));
  const side = x(began) > left + TIME_LABEL_WIDTH ? { dx: -4, 'text-anchor': 'end' } : { dx: 4 };
  const onset = began >= from ? [upright(began, 'onset'), svg('text', { class: 'onset', x: x(began), y: TOP + 12, ...side }, 'began')] : [];

  const distance = ({ time }) => Math.abs(time - from - pointedShare * (to - from));
  const pointed =
    pointedShare === undefined ? undefined : points.reduce((best, point) => (distance(point) < distance(best) ? point : best));
  const read = pointed ?? points.at(-1);
  const caption = figure.querySelector('figcaption');
  caption.replaceChildren(
    caption.firstChild,
    ...series.map(([field, label, tone]) => el('span', { className: tone }, `${label} ${format(read[field])}`)),
  );
  const cursor = pointed && [
    upright(read.time, 'cursor'),
    svg('text', { x: Math.min(x(read.time), width - TIME_LABEL_WIDTH / 2), y: BOTTOM + 18, 'text-anchor': 'middle' }, clock(read.time)),
  ];
  canvas.replaceChildren(...grid, ...traces, ...onset, ...(cursor ?? times));
  return (clientX) => (clientX - edge - left) / (width - left);
}

function unbrokenRuns(points) {
  const runs = [];
  for (const point of points) {
    const last = runs.at(-1)?.at(-1);
    if (last && point.time - last.time <= GAP_MS + Math.max(point.spanMs ?? 0, last.spanMs ?? 0)) runs.at(-1).push(point);
    else runs.push([point]);
  }
  return runs;
}

/** At most so many, each with its label. */
function roundTimes(from, to, most) {
  const step = 1000 * (TIME_STEPS_S.find((seconds) => (to - from) / (1000 * seconds) <= most) ?? TIME_STEPS_S.at(-1));
  const first = Math.ceil(from / step);
  return Array.from({ length: Math.floor(to / step) - first + 1 }, (_, i) => (first + i) * step).map((time) => [
    time,
    step < 60_000 ? clock(time) : clock(time).slice(0, -3),
  ]);
}

function roundUp(value) {
  const least = Math.max(value, 2);
  const power = 10 ** Math.floor(Math.log10(least));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= least);
}
