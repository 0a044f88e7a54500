import { el, svg } from './dom.js';
import { duration } from './format.js';

const LABEL_CHAR_WIDTH = 7.5;
const LABEL_GAP = 8;
const TOP = 8;
const BOTTOM = 128;

/** Draws the history in a figure. Each series is `[field, label, tone]`. */
export function drawChart(figure, history, series, format) {
  if (history.length === 0) return;
  const width = figure.clientWidth - 32;
  const last = history.at(-1);
  const spanMs = Math.max(30_000, last.time - history[0].time);
  const top = roundUp(Math.max(...history.flatMap((sample) => series.map(([field]) => sample[field]))));
  const labelOf = (value) => (value ? format(value) : '0');
  const left = LABEL_GAP + LABEL_CHAR_WIDTH * Math.max(labelOf(top / 2).length, labelOf(top).length);
  const x = (time) => (width - ((last.time - time) / spanMs) * (width - left)).toFixed(1);
  const y = (value) => (BOTTOM - (value / top) * (BOTTOM - TOP)).toFixed(1);

  const grid = [0, top / 2, top].flatMap((value) => [
    svg('line', { x1: left, x2: width, y1: y(value), y2: y(value) }),
    svg('text', { x: left - LABEL_GAP, y: y(value), dy: 4, 'text-anchor': 'end' }, labelOf(value)),
  ]);
  const traces = series.toReversed().flatMap(([field, , tone]) => {
    const points = history.map((sample) => `${x(sample.time)},${y(sample[field])}`).join(' ');
    return [
      svg('polygon', { class: `area ${tone}`, points: `${x(history[0].time)},${BOTTOM} ${points} ${width},${BOTTOM}` }),
      svg('polyline', { class: `trace ${tone}`, points }),
    ];
  });
  const times = [
    svg('text', { x: left, y: BOTTOM + 18 }, `${duration(spanMs)} ago`),
    svg('text', { x: width, y: BOTTOM + 18, 'text-anchor': 'end' }, 'now'),
  ];
  const legend = series.map(([field, label, tone]) => el('span', { className: tone }, `${label} ${format(last[field])}`));
  const heading = figure.querySelector('h2');
  figure.replaceChildren(
    el('figcaption', {}, heading, ...legend),
    svg('svg', { role: 'img', 'aria-label': heading.textContent }, ...grid, ...traces, ...times),
  );
}

function roundUp(value) {
  const least = Math.max(value, 2);
  const power = 10 ** Math.floor(Math.log10(least));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= least);
}
