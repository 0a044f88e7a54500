import { call } from './api.js';
import { showDeadOf } from './dead.js';
import { $, el, link, pill, row, typeName } from './dom.js';
import { count, duration, plural } from './format.js';
import { isBehind } from './trends.js';

const PAGE = 12;
const CAUSES = {
  slow_handlers: ['Slow handlers', 'warn'],
  workers_busy: ['Workers busy', 'warn'],
  no_workers: ['No workers', 'bad'],
  rate_limit: ['Rate limit', 'second'],
  concurrency_limit: ['Concurrency limit', 'second'],
  paused: ['Paused', 'second'],
  none: ['Catching up', 'accent'],
};

const view = { types: [], sort: 'oldest_age_ms', cause: undefined, rows: PAGE };
const causeOf = (type) => (isBehind(type) || type.cause === 'paused' ? type.cause : undefined);

function change(part) {
  Object.assign(view, { rows: PAGE }, part);
  draw();
}

export const showTypes = (types) => change({ types, rows: view.rows });

function draw() {
  const words = $('#search').value.toLowerCase().split(/\s+/);
  const found = view.types.filter((type) => words.every((word) => `${type.queue}/${type.type}`.toLowerCase().includes(word)));
  const shown = found.filter((type) => !view.cause || causeOf(type) === view.cause);
  // Waits of under a second would only shuffle the rows.
  const rank = (type) => (view.sort === 'oldest_age_ms' && !isBehind(type) ? 0 : (type[view.sort] ?? 0));
  shown.sort(view.sort === 'type' ? (a, b) => (a.type < b.type ? -1 : 1) : (a, b) => rank(b) - rank(a) || b.enqueued - a.enqueued);

  $('#causes').replaceChildren(...Object.entries(CAUSES).flatMap(([cause, [label, tone]]) => {
    const size = found.filter((type) => causeOf(type) === cause).length;
    const chosen = view.cause === cause;
    const onclick = () => change({ cause: chosen ? undefined : cause });
    return size || chosen ? el('button', { className: `chip ${tone}`, ariaPressed: chosen, onclick }, `${label} ${count(size)}`) : [];
  }));
  for (const button of document.querySelectorAll('[data-sort]')) {
    button.parentElement.ariaSort = button.dataset.sort === view.sort ? 'other' : null;
  }
  $('#types tbody').replaceChildren(...shown.slice(0, view.rows).map(rowOf));
  $('#types-shown').textContent = `${Math.min(view.rows, shown.length)} of ${plural(shown.length, 'type')}`;
  $('#more-types').hidden = shown.length <= view.rows;
}

function rowOf(type) {
  const behind = isBehind(type);
  const cause = causeOf(type);
  const known = (value, format) => (value > 0 && value < Infinity ? format(value) : el('span', { className: 'muted' }, '–'));
  return row(
    typeName(type),
    cause ? pill(...CAUSES[cause]) : pill('Keeping up', 'good'),
    behind ? el('b', {}, duration(type.oldest_age_ms)) : known(0),
    known(type.waiting, count),
    known(type.running, count),
    known(type.inRate, count),
    known(type.outRate, count),
    known(type.mean_run_us / 1000, duration),
    known(behind ? type.clearsInMs : 0, duration),
    known(type.dead, (dead) => link(count(dead), () => showDeadOf(type))),
    link(cause === 'paused' ? 'Resume' : 'Pause', () => setPaused(type, cause !== 'paused')),
  );
}

async function setPaused({ queue, type }, paused) {
  if (paused && !confirm(`Pause ${type} in ${queue}? Its jobs will wait until it is resumed.`)) return;
  await call('PUT', `policies/${encodeURIComponent(queue)}/${encodeURIComponent(type)}`, { paused }).catch(({ message }) => alert(message));
}

$('#search').oninput = () => change({});
$('#more-types').onclick = () => change({ rows: view.rows + 50 });
for (const button of document.querySelectorAll('[data-sort]')) {
  button.onclick = () => change({ sort: button.dataset.sort });
}
