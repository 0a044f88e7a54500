// Lists in a dialog. Workers and waiting jobs are read only when asked for, as they cost the cluster work.
import { call } from './api.js';
import { causePill } from './causes.js';
import { $, boldName, el, link, offerMore, pill, row } from './dom.js';
import { clock, count, dateAndTime, duration, plural } from './format.js';
import { givenId, lookUp, STATE_NOTES } from './job.js';
import { showTenantsOf } from './tenants.js';

const PAGE = 20;
const dialog = $('#listing');
let opened = 0;

const say = (text) => (dialog.querySelector('p').textContent = text);

/** Opens an empty list, and returns its number. */
function begin(title, headings) {
  dialog.querySelector('h2').textContent = title;
  dialog.querySelector('thead tr').replaceChildren(...headings.map((heading) => el('th', {}, heading)));
  dialog.querySelector('tbody').replaceChildren();
  for (const button of dialog.querySelectorAll('form [type=button]')) button.hidden = true;
  dialog.showModal();
  return ++opened;
}

/** `query` is for the API's `path`, whose reply lists `field`. */
function open({ title, noun, path, field, query, headings, cellsOf }) {
  const ticket = begin(title, headings);
  const body = dialog.querySelector('tbody');
  const more = $('#listing-more');

  async function load(cursor) {
    offerMore(more, false);
    try {
      const page = await call('GET', `${path}?${new URLSearchParams({ ...query, limit: PAGE, ...(cursor && { cursor }) })}`);
      if (ticket !== opened) return;
      const silent = page.silent_nodes?.length ? `; ${plural(page.silent_nodes.length, 'node')} did not answer` : '';
      const sayCount = () => say(`${plural(body.children.length, noun)} shown${silent}`);
      for (const item of page[field]) {
        const drop = () => {
          line.remove();
          $('#job').addEventListener('close', () => dialog.querySelector('[autofocus]').focus(), { once: true });
          sayCount();
        };
        const line = row(undefined, ...cellsOf(item, drop));
        body.append(line);
      }
      sayCount();
      Object.assign(more, { hidden: !page.cursor, onclick: () => load(page.cursor) });
    } catch ({ message }) {
      if (ticket === opened) say(`The list could not be loaded: ${message}`);
    }
  }

  say('Loading…');
  load();
}

/** With no type, those of the whole queue. */
export function showWaiting({ queue, type }, tenant, failed = false) {
  open({
    title: `${failed ? 'Failing' : 'Waiting'} jobs ${type ? `of ${type} ` : ''}in ${queue}${tenant ? `, for ${tenant}` : ''}`,
    noun: 'job',
    path: 'waiting',
    field: 'jobs',
    query: { queue, ...(type && { type }), ...(tenant && { tenant }), ...(failed && { failed }) },
    headings: ['Job', 'Order key', 'Tenant', 'Priority', 'State', 'Last error', 'Attempts', 'Due'],
    cellsOf: (job, drop) => [
      // The list may be old by now.
      link(givenId(job), () => lookUp(job.id, job.queue, { key: job.key, onCancelled: drop })),
      job.order_key ?? '',
      job.tenant ? link(job.tenant, () => showWaiting({ queue, type }, job.tenant, failed)) : '',
      job.priority,
      job.state === 'awaiting'
        ? `awaiting, ${count(job.progress.completed)} of ${job.progress.parts === null ? '?' : count(job.progress.parts)}`
        : el('span', { title: STATE_NOTES[job.state] ?? '' }, job.state),
      job.error ?? '',
      job.attempts,
      dateAndTime(job.next_attempt_at_ms ?? job.due_at_ms),
    ],
  });
  Object.assign($('#listing-failed'), {
    hidden: false,
    textContent: failed ? 'Show all waiting' : 'Only failing',
    onclick: () => showWaiting({ queue, type }, tenant, !failed),
  });
  Object.assign($('#listing-tenants'), {
    hidden: !type,
    onclick: () => {
      dialog.close();
      showTenantsOf({ queue, type });
    },
  });
}

export function showWorkers({ queue }) {
  open({
    title: queue ? `Workers of ${queue}` : 'Workers',
    noun: 'worker',
    path: 'workers',
    field: 'workers',
    query: queue ? { queue } : {},
    headings: ['Worker', 'Queue', 'Runs', 'Busy slots'],
    cellsOf: (worker) => [
      el('span', { title: worker.address }, `${worker.name || worker.address} `, worker.faulty ? pill('Faulty', 'bad') : ''),
      worker.queue,
      worker.jobs.map(({ type, running, longest_ms }) => `${running} ${type} (${duration(longest_ms)})`).join(', '),
      // A poll says how many jobs it wants now, and not how many slots its worker has.
      worker.polls
        ? `${count(worker.running)}; asks for ${count(worker.slots)} at a time`
        : `${count(worker.running)} of ${count(worker.slots)}`,
    ],
  });
}

export function showEpisodes(episodes, now) {
  begin(`Types in the incident in ${episodes[0].queue}`, [
    'Type',
    'Causes, in order',
    'Began',
    'Last seen',
    'Most waiting',
    'Longest wait',
  ]);
  const rowOf = (episode) =>
    row(
      undefined,
      boldName(episode.type),
      el('span', { className: 'pills' }, ...[...new Set(episode.causes.map(({ cause }) => cause))].map((cause) => causePill(cause))),
      clock(episode.began_at_ms, now),
      clock(episode.last_seen_at_ms, now),
      count(episode.max_waiting),
      duration(episode.max_age_ms),
    );
  dialog.querySelector('tbody').append(...episodes.map(rowOf));
  say('Where many types fall behind at once, only the worst are recorded.');
}

$('#show-workers').onclick = () => showWorkers({});
