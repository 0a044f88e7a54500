// The workers, and a type's waiting jobs. Both are read only when asked for, as they cost the cluster work.
import { call } from './api.js';
import { $, el, link, pill, row } from './dom.js';
import { count, duration, plural } from './format.js';
import { lookUp, showJob } from './job.js';

const PAGE = 20;
const dialog = $('#listing');
let opened = 0;

/** `query` is for the API's `path`, whose reply lists `field`. */
function open({ title, noun, path, field, query, headings, cellsOf }) {
  const ticket = ++opened;
  const body = dialog.querySelector('tbody');
  const more = $('#listing-more');
  const say = (text) => (dialog.querySelector('p').textContent = text);

  async function load(cursor) {
    more.hidden = true;
    try {
      const page = await call('GET', `${path}?${new URLSearchParams({ ...query, limit: PAGE, ...(cursor && { cursor }) })}`);
      if (ticket !== opened) return;
      const silent = page.silent_nodes?.length ? `; ${plural(page.silent_nodes.length, 'node')} did not answer` : '';
      const sayCount = () => say(`${plural(body.children.length, noun)} shown${silent}`);
      for (const item of page[field]) {
        const drop = () => {
          line.remove();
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

  dialog.querySelector('h2').textContent = title;
  dialog.querySelector('thead tr').replaceChildren(...headings.map((heading) => el('th', {}, heading)));
  body.replaceChildren();
  say('Loading…');
  dialog.showModal();
  load();
}

export function showWaiting({ queue, type }, tenant) {
  open({
    title: `Waiting jobs of ${type} in ${queue}${tenant ? `, for ${tenant}` : ''}`,
    noun: 'job',
    path: 'waiting',
    field: 'jobs',
    query: { queue, type, ...(tenant && { tenant }) },
    headings: ['Job', 'Tenant', 'Priority', 'State', 'Last error', 'Attempts', 'Due'],
    cellsOf: (job, drop) => [
      // Only a look-up says what a job waits behind.
      link(job.id, () => (job.state === 'blocked' ? lookUp(job.id, job.queue, { onCancelled: drop }) : showJob(job, drop))),
      job.tenant ? link(job.tenant, () => showWaiting({ queue, type }, job.tenant)) : '',
      job.priority,
      job.state,
      job.error ?? '',
      job.attempts,
      new Date(job.next_attempt_at_ms ?? job.due_at_ms).toLocaleString(),
    ],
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
      `${count(worker.running)} of ${count(worker.slots)}`,
    ],
  });
}

$('#show-workers').onclick = () => showWorkers({});
