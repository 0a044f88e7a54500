import { CAUSES, causePill } from './causes.js';
import { showDeadOf } from './dead.js';
import { $, el, focusedKey, link, offerMore, pill, redraw, row, typeName } from './dom.js';
import { count, duration, plural } from './format.js';
import { editLimits, pause, resume } from './limits.js';
import { showWaiting, showWorkers } from './listings.js';
import { isBehind, keyOf } from './trends.js';

const PAGE = 12;
const TOUCH_HOLD_MS = 10_000;

const view = {
  types: [],
  sort: 'oldest_age_ms',
  cause: undefined,
  rows: PAGE,
  listed: [],
  pointedAt: false,
  touchedAt: -Infinity,
  isSure: true,
};
const ALWAYS_SHOWN = new Set(['paused', 'failing', 'hung']);
const isUnattended = (type) => type.cause === 'no_workers' && type.delayed > 0;
const blockageOf = (type) => (type.blocked > 0 ? 'order_keys' : undefined);
const causeOf = (type) => (isBehind(type) || isUnattended(type) || ALWAYS_SHOWN.has(type.cause) ? type.cause : blockageOf(type));
const control = (text, action) => link(text, () => action().catch(({ message }) => alert(message)));

function change(part) {
  Object.assign(view, { rows: PAGE }, part);
  draw(false);
}

/** The rows keep their places while the pointer is among them, and for a while after a touch. */
export function showTypes(types, isSure) {
  Object.assign(view, { types, isSure });
  draw(view.pointedAt || performance.now() - view.touchedAt < TOUCH_HOLD_MS);
}

export const doubtTypes = () => showTypes(view.types, false);

/** Those that are listed, brought up to date, and below them any others that are wanted. */
function held(wanted) {
  const now = new Map(view.types.map((type) => [keyOf(type), type]));
  const kept = view.listed.map(({ queue, type }) => now.get(keyOf({ queue, type })) ?? { queue, type });
  const keys = new Set(kept.map(keyOf));
  const more = wanted.filter((type) => !keys.has(keyOf(type))).filter((type, i) => causeOf(type) || kept.length + i < view.rows);
  return [...kept, ...more].slice(0, view.rows + PAGE);
}

function draw(holdsStill) {
  const words = $('#search').value.toLowerCase().split(/\s+/);
  const found = view.types.filter((type) => words.every((word) => `${type.queue}/${type.type}`.toLowerCase().includes(word)));
  const shown = found.filter((type) => !view.cause || causeOf(type) === view.cause);
  // Waits of under a second would only shuffle the rows.
  const rank = (type) => (view.sort === 'oldest_age_ms' && !isBehind(type) ? 0 : (type[view.sort] ?? 0));
  shown.sort(view.sort === 'type' ? (a, b) => (a.type < b.type ? -1 : 1) : (a, b) => rank(b) - rank(a) || b.enqueued - a.enqueued);
  const isExact = ({ queue, type }) => [type, `${queue}/${type}`].some((name) => words.includes(name.toLowerCase()));
  if (words.some(Boolean)) shown.sort((a, b) => isExact(b) - isExact(a));

  redraw(
    $('#causes'),
    Object.entries(CAUSES).flatMap(([cause, [label, tone]]) => {
      const size = found.filter((type) => causeOf(type) === cause).length;
      const chosen = view.cause === cause;
      const onclick = () => change({ cause: chosen ? undefined : cause });
      return size || chosen
        ? el('button', { key: cause, className: `chip ${tone}`, ariaPressed: chosen, onclick }, `${label} ${count(size)}`)
        : [];
    }),
  );
  for (const button of document.querySelectorAll('[data-sort]')) {
    button.parentElement.ariaSort = button.dataset.sort === view.sort ? 'other' : null;
  }
  const focused = focusedKey($('#types tbody'));
  const wanted = shown.filter((type, place) => place < view.rows || keyOf(type) === focused);
  view.listed = holdsStill ? held(wanted) : wanted;
  redraw($('#types tbody'), view.listed.map(rowOf));
  const note = holdsStill ? ' · the order is held while you use the table' : '';
  $('#types-shown').textContent = `${view.listed.length} of ${plural(Math.max(view.listed.length, shown.length), 'type')}${note}`;
  offerMore($('#more-types'), shown.length > view.rows);
}

/** Figures that are old, or lack a shard, cannot show that a type is doing well. */
function verdictOf(cause) {
  if (!view.isSure && (!cause || cause === 'none')) return causePill('unknown');
  return cause ? causePill(cause) : pill('Keeping up', 'good');
}

function rowOf(type) {
  const behind = isBehind(type);
  const cause = causeOf(type);
  const known = (value, format) => (value > 0 && value < Infinity ? format(value) : el('span', { className: 'muted' }, '–'));
  return row(
    keyOf(type),
    typeName(type),
    verdictOf(cause),
    type.age_unknown ? 'Unknown' : behind ? el('b', {}, duration(type.oldest_age_ms)) : known(0),
    known(type.waiting + type.delayed, () => link(count(type.waiting), () => showWaiting(type))),
    known(type.running, (running) => link(count(running), () => showWorkers(type))),
    known(type.inRate, count),
    known(type.outRate, count),
    known(type.mean_run_us / 1000, duration),
    known(behind ? type.clearsInMs : 0, duration),
    known(type.dead, (dead) => link(count(dead), () => showDeadOf(type))),
    el(
      'span',
      { className: 'controls' },
      control('Limits', () => editLimits(type)),
      cause === 'paused' ? control('Resume', () => resume(type)) : control('Pause', () => pause(type)),
    ),
  );
}

$('#types tbody').onpointerenter = ({ pointerType }) => (view.pointedAt = pointerType === 'mouse');
$('#types tbody').onpointerleave = () => (view.pointedAt = false);
$('#types tbody').onpointerdown = ({ pointerType }) => (view.touchedAt = pointerType === 'mouse' ? -Infinity : performance.now());
$('#search').oninput = () => change({});
$('#more-types').onclick = () => change({ rows: view.rows + 50 });
for (const button of document.querySelectorAll('[data-sort]')) {
  button.onclick = () => change({ sort: button.dataset.sort });
}
