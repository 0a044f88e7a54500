import { call } from './api.js';
import { $, el, focusedKey, link, moveFocus, offerMore, redraw, row, typeName } from './dom.js';
import { count, dateAndTime, plural } from './format.js';
import { givenId, redriveOne, showJob } from './job.js';

const PAGE = 8;
const JOBS_MAX = 1000;
const RELOAD_MS = 10_000;
const AIM_MS = 2000;
/** Covers a commit, and the difference between the nodes' clocks. */
const SETTLE_MS = 400;
const view = { scope: {}, jobs: [], cursor: undefined, total: undefined, loads: 0, loadedAt: 0, aimedAt: -AIM_MS };
const note = (text) => ($('#dead-note').textContent = text);

/** Keys whose redrive awaits its answer. */
const redriving = new Set();

export const showDeadOf = ({ queue, type }) => show({ queue, type }, `${type} in ${queue}`);

function show(scope, name) {
  Object.assign(view, { scope, jobs: [] });
  Object.assign($('#dead-scope'), { hidden: !name, textContent: `${name} ×` });
  draw('Loading…');
  $('#dead').scrollIntoView({ block: 'nearest' });
  load();
}

/** The list follows the cluster, but holds still while the pointer is finding a row. */
export function followDead({ dead: total, salvaged }) {
  Object.assign($('#dead-salvaged'), { hidden: !salvaged, textContent: `${count(salvaged)} salvaged` });
  const now = performance.now();
  if (now - view.aimedAt < AIM_MS || (total === view.total && now - view.loadedAt < RELOAD_MS)) return;
  view.total = total;
  load();
}

async function load(more = false) {
  const ticket = ++view.loads;
  const page = more ? { cursor: view.cursor, limit: 50 } : { limit: Math.min(JOBS_MAX, Math.max(PAGE, view.jobs.length)) };
  view.loadedAt = performance.now();
  try {
    const { jobs, cursor } = await call('GET', `dead?${new URLSearchParams({ ...view.scope, ...page })}`);
    if (ticket !== view.loads) return;
    const unchanged = !more && jobs.length > 0 && `${jobs.map(({ key }) => key)}` === `${view.jobs.map(({ key }) => key)}`;
    Object.assign(view, { cursor, jobs: more ? [...view.jobs, ...jobs] : jobs });
    offerMore($('#more-dead'), cursor);
    // Redrawing would only drop a selection of text.
    if (!unchanged) drawJobs();
  } catch ({ message }) {
    if (ticket !== view.loads) return;
    Object.assign(view, { cursor: undefined, jobs: [], total: undefined });
    draw(`The list could not be loaded: ${message}`);
  }
}

async function redrive(job) {
  if (redriving.has(job.key)) return;
  redriving.add(job.key);
  const [done, outcome] = await redriveOne(job).catch(({ message }) => [false, message]);
  note(outcome);
  redriving.delete(job.key);
  if (done) {
    if (focusedKey($('#dead tbody')) === job.key) $('#dead-note').focus({ preventScroll: true });
    view.jobs = view.jobs.filter(({ key }) => key !== job.key);
    drawJobs();
  }
  await load();
}

/** The cluster lists dead letters by shard and type, so a page is only in order within itself. */
function drawJobs() {
  const shown = `${plural(view.jobs.length, 'dead letter')} shown${view.cursor ? '; there may be newer ones' : ''}`;
  draw(view.jobs.length || view.cursor ? shown : 'No dead letters');
}

function draw(summary) {
  redraw(
    $('#dead tbody'),
    view.jobs
      .toSorted((a, b) => b.died_at_ms - a.died_at_ms)
      .map((job) =>
        row(
          job.key,
          link(givenId(job), () => showJob(job)),
          typeName(job),
          el('span', { title: job.error ?? '' }, job.error ?? ''),
          job.attempts,
          dateAndTime(job.died_at_ms),
          link('Redrive', () => redrive(job)),
        ),
      ),
  );
  $('#dead-shown').textContent = summary;
  offerMore($('#more-dead'), view.cursor);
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
  const request = view.scope.queue ? { ...view.scope } : { ...view.scope, all: true };
  const what = (total) =>
    `${plural(total, request.salvaged ? 'salvaged dead letter' : 'dead letter')} of ${request.all ? 'every type' : `${request.type} in ${request.queue}`}`;
  let open = true;
  dialog.onclose = () => {
    open = false;
    if ($('#redrive-all').disabled) $('#dead-note').focus({ preventScroll: true });
  };
  close.onclick = () => dialog.close();
  progress.value = 0;
  start.disabled = true;
  say('Counting…');
  dialog.showModal();

  try {
    // Only those that have died by now are counted, and so only those are redriven.
    request.to_ms = (await call('GET', 'stats?partial=true')).time_ms;
    await new Promise((resolve) => setTimeout(resolve, SETTLE_MS));
    const total = await sweep(
      { ...request, dry_run: true },
      () => open,
      (counted) => say(`${what(counted)} would run again.`),
    );
    progress.max = total || 1;
  } catch (error) {
    sayError(error);
    return;
  }
  if (!open) return;
  start.disabled = false;
  start.form.onsubmit = async (event) => {
    event.preventDefault();
    moveFocus(start, close);
    start.disabled = true;
    close.textContent = 'Stop';
    await sweep(
      { ...request, rate_per_s: start.form.rate.valueAsNumber },
      () => open,
      (done) => {
        progress.value = done;
        say(note(`Redrove ${what(done)}.`));
      },
    ).catch(sayError);
    close.textContent = 'Close';
    load();
  };
}

$('#dead-scope').onclick = () => show({}, '');
$('#dead-salvaged').onclick = () => show({ salvaged: true }, 'salvaged');
$('#dead-refresh').onclick = () => load();
$('#more-dead').onclick = () => load(true);
$('#redrive-all').onclick = openRedrive;
for (const aim of ['pointermove', 'pointerdown']) $('#dead tbody').addEventListener(aim, () => (view.aimedAt = performance.now()));
$('#job').onclose = () => load();
draw('Loading…');
