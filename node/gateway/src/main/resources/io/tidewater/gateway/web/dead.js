import { call } from './api.js';
import { $, el, link, row, typeName } from './dom.js';
import { plural } from './format.js';
import { redriveOne, showJob } from './job.js';

const PAGE = 8;
const view = { scope: {}, jobs: [], cursor: undefined, total: 0, loads: 0 };
const note = (text) => ($('#dead-note').textContent = text);

export function showDeadOf({ queue, type }) {
  view.scope = queue ? { queue, type } : {};
  Object.assign($('#dead-scope'), { hidden: !queue, textContent: `${type} in ${queue} ×` });
  $('#dead').scrollIntoView({ block: 'nearest' });
  load();
}

/** The list follows the total, but holds still while it is being read. */
export function noteDeadTotal(total) {
  const beingRead = view.jobs.length > PAGE || $('#dead tbody').matches(':hover, :focus-within');
  if (total === view.total || beingRead) return;
  view.total = total;
  load();
}

async function load(more = false) {
  const ticket = ++view.loads;
  const page = more ? { cursor: view.cursor, limit: 50 } : { limit: PAGE };
  try {
    const { jobs, cursor } = await call('GET', `dead?${new URLSearchParams({ ...view.scope, ...page })}`);
    if (ticket !== view.loads) return;
    Object.assign(view, { cursor, jobs: more ? [...view.jobs, ...jobs] : jobs });
    draw();
  } catch ({ message }) {
    note(message);
  }
}

function draw() {
  $('#dead tbody').replaceChildren(...view.jobs.map((job) => row(
    link(job.id, () => showJob(job)),
    typeName(job),
    el('span', { title: job.error ?? '' }, job.error ?? ''),
    job.attempts,
    new Date(job.died_at_ms).toLocaleString([], { dateStyle: 'medium', timeStyle: 'medium' }),
    link('Redrive', () => redriveOne(job).then(note, ({ message }) => note(message)).then(() => load())),
  )));
  $('#dead-shown').textContent = view.jobs.length ? `${plural(view.jobs.length, 'dead letter')} shown` : 'No dead letters';
  $('#more-dead').hidden = !view.cursor;
  $('#redrive-all').disabled = view.jobs.length === 0;
}

/** Repeats the request with each cursor, which is what gives progress and a way to stop. */
async function sweep(request, goOn, onProgress) {
  let done = 0;
  let cursor;
  do {
    const reply = await call('POST', 'dead/redrive', { ...request, cursor, run_ms: 500 });
    ({ cursor } = reply);
    onProgress((done += reply.redriven));
  } while (cursor && goOn());
  return done;
}

async function openRedrive() {
  const dialog = $('#redrive');
  const [progress, start, close] = ['#redrive progress', '#redrive-start', '#redrive-close'].map($);
  const say = (text) => (dialog.querySelector('p').textContent = text);
  const sayError = ({ message }) => say(message);
  const request = view.scope.queue ? view.scope : { all: true };
  const what = (total) => `${plural(total, 'dead letter')} of ${request.all ? 'every type' : `${request.type} in ${request.queue}`}`;
  let open = true;
  dialog.onclose = () => (open = false);
  progress.value = 0;
  start.disabled = true;
  say('Counting…');
  dialog.showModal();

  progress.max = (await sweep({ ...request, dry_run: true }, () => open, (total) => say(`${what(total)} would run again.`)).catch(sayError)) || 1;
  start.disabled = false;
  start.onclick = async () => {
    if (!start.form.reportValidity()) return;
    start.disabled = true;
    close.textContent = 'Stop';
    await sweep({ ...request, rate_per_s: start.form.rate.valueAsNumber }, () => open, (done) => {
      progress.value = done;
      say(note(`Redrove ${what(done)}.`));
    }).catch(sayError);
    close.textContent = 'Close';
    load();
  };
}

$('#dead-scope').onclick = () => showDeadOf({});
$('#dead-refresh').onclick = () => load();
$('#more-dead').onclick = () => load(true);
$('#redrive-all').onclick = openRedrive;
draw();
