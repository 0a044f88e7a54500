// The tenants with most jobs, and those that are limited. Counting costs the cluster work, so it is done seldom.
import { call, targetOf } from './api.js';
import { $, announce, el, link, offerMore, pill, redraw, row } from './dom.js';
import { count, plural } from './format.js';
import { editTenantLimits } from './limits.js';
import { showWaiting } from './listings.js';

const PAGE = 5;
const COUNTED = 20;
const RELOAD_MS = 10_000;
const AIM_MS = 2000;
const card = $('#tenants');
const view = { scope: {}, by: 'waiting', rows: PAGE, tenants: [], limited: [], loads: 0, loadedAt: -RELOAD_MS, aimedAt: -AIM_MS };

const keyOf = ({ queue, tenant }) => JSON.stringify([queue, tenant]);
const control = (text, action) => link(text, () => action().then(load, ({ message }) => alert(message)));

export function showTenantsOf({ queue, type }) {
  change({ scope: { queue, type }, tenants: [] });
  card.hidden = false;
  card.scrollIntoView({ block: 'nearest' });
}

function change(part) {
  Object.assign(view, { rows: PAGE }, part);
  const { queue, type } = view.scope;
  Object.assign($('#tenants-scope'), { hidden: !queue, textContent: `${type} in ${queue} ×` });
  draw('Counting…');
  load();
}

/** The list follows the cluster, but holds still while the pointer is finding a row. */
export function followTenants() {
  const now = performance.now();
  if (now - view.aimedAt >= AIM_MS && now - view.loadedAt >= RELOAD_MS && !document.hidden) load();
}

async function load() {
  const ticket = ++view.loads;
  view.loadedAt = Infinity;
  try {
    const [top, limited] = await Promise.all([
      call('GET', `tenants?${new URLSearchParams({ ...view.scope, by: view.by, limit: COUNTED })}`),
      call('GET', `tenant-limits?${new URLSearchParams({ queue: view.scope.queue ?? '' })}`),
    ]);
    if (ticket !== view.loads) return;
    Object.assign(view, { tenants: top.tenants, limited: limited.tenants });
    // A cluster that has never shown a tenant has no use for this card.
    card.hidden &&= top.tenants.length + limited.tenants.length === 0;
    draw();
  } catch ({ message }) {
    if (ticket !== view.loads) return;
    view.tenants = [];
    draw(`The tenants could not be counted: ${message}`);
  }
  view.loadedAt = performance.now();
}

function draw(summary) {
  const counted = new Set(view.tenants.map(keyOf));
  const all = [...view.tenants, ...view.limited.filter((tenant) => !counted.has(keyOf(tenant)))];
  const shown = all.slice(0, view.rows);
  redraw($('#tenants tbody'), shown.map(rowOf));
  for (const button of card.querySelectorAll('[data-by]'))
    button.parentElement.ariaSort = button.dataset.by === view.by ? 'descending' : null;
  const parts = [
    view.tenants.length ? `Those with most jobs ${view.by} come first` : `No tenant has jobs ${view.by}`,
    `${plural(view.limited.length, 'tenant')} limited`,
    ...(shown.some(({ estimated }) => estimated) ? ['~ marks an estimate'] : []),
  ];
  $('#tenants-shown').textContent = summary ?? parts.join(' · ');
  offerMore($('#more-tenants'), all.length > view.rows);
}

function limitsOf({ paused, rate_per_s, concurrency }) {
  const limits = [paused && 'Paused', rate_per_s && `${rate_per_s} a second`, concurrency && `${concurrency} at once`].filter(Boolean);
  return limits.length
    ? el('span', { className: 'pills' }, ...limits.map((text) => pill(text, 'second')))
    : el('span', { className: 'muted' }, 'None');
}

function rowOf(each) {
  const { queue, tenant } = each;
  const figure = (jobs, failed) =>
    jobs > 0
      ? link(`${each.estimated ? '~' : ''}${count(jobs)}`, () => showWaiting({ queue, type: view.scope.type }, tenant, failed))
      : el('span', { className: 'muted' }, '–');
  return row(
    keyOf(each),
    el('span', { title: `${tenant} in ${queue}` }, el('b', {}, tenant), el('small', {}, queue)),
    limitsOf(each),
    figure(each.waiting, false),
    figure(each.failing, true),
    el(
      'span',
      { className: 'controls' },
      control('Limits', () => editTenantLimits(each)),
      control(each.paused ? 'Resume' : 'Pause', () => setPaused(each, !each.paused)),
    ),
  );
}

async function setPaused({ queue, tenant }, paused) {
  if (paused && !confirm(`Pause ${tenant} in ${queue}? Its jobs of every type will wait until it is resumed.`)) return;
  await call('PUT', targetOf('tenants', { queue, tenant }), { paused });
  announce(`${paused ? 'Paused' : 'Resumed'} ${tenant} in ${queue}.`);
}

$('#tenants-scope').onclick = () => change({ scope: {}, tenants: [] });
$('#tenants-refresh').onclick = () => change({ rows: view.rows });
$('#more-tenants').onclick = () => {
  view.rows += 50;
  draw();
};
$('#limits').addEventListener('close', () => card.hidden || load());
for (const button of card.querySelectorAll('[data-by]')) button.onclick = () => change({ by: button.dataset.by });
for (const aim of ['pointermove', 'pointerdown']) $('#tenants tbody').addEventListener(aim, () => (view.aimedAt = performance.now()));
