import { call, targetOf } from './api.js';
import { $, el, link, pill } from './dom.js';
import { count, dateAndTime } from './format.js';

const PAYLOAD_CHARS_SHOWN = 20_000;
const REFRESH_MS = 1_000;
const PROMPT_MS = 300;
const STATE_TONES = { completed: 'good', dead: 'bad', blocked: 'second', awaiting: 'second' };
export const STATE_NOTES = { dispatched: 'about to be given to a worker, or in its first second of running' };
const dialog = $('#job');
let lookUps = 0;

/** As its producer gave it. The cluster puts a hash and the order key before that. */
export const givenId = ({ id, order_key }) => (order_key ? id.slice(`~01234567~${order_key}~`.length) : id);

const pairsOf = (pairs) => pairs.flatMap(([name, value]) => [el('dt', {}, name), el('dd', {}, value)]);

function show(title, { note = '', fields = [], headers = [], caption = '', payload = '' } = {}) {
  dialog.querySelector('h2').textContent = title;
  dialog.querySelector('p').textContent = note;
  dialog.querySelector('dl').replaceChildren(...pairsOf(fields));
  $('#job-headers dl').replaceChildren(...pairsOf(headers));
  $('#job-headers').hidden = headers.length === 0;
  Object.assign($('#job-caption'), { hidden: !payload, textContent: caption });
  dialog.querySelector('pre').textContent = payload.length > PAYLOAD_CHARS_SHOWN ? `${payload.slice(0, PAYLOAD_CHARS_SHOWN)}…` : payload;
  $('#job-action').hidden = true;
  dialog.showModal();
  dialog.querySelector('[autofocus]').focus();
}

/** A second click would find the first one's work done, and report that as a failure. */
function offer(textContent, action) {
  const button = $('#job-action');
  const onclick = async () => {
    button.onclick = null;
    await action().catch(({ message }) => show(message));
    button.onclick ??= onclick;
  };
  Object.assign(button, { hidden: false, textContent, onclick });
}

/** Resolves to whether it was done, and a sentence that says so. */
export async function redriveOne({ id, key, queue }) {
  const { redriven } = await call('POST', 'dead/redrive', { queue, keys: [key] });
  return [redriven > 0, redriven ? `Redrove ${id}` : `${id} was not redriven: it has gone or was replaced, or a live job has its ID`];
}

/** By key, since the ID may be another job's by now, and by time, since a later payload keeps the key. */
async function cancel({ id, key, queue, state, enqueued_at_ms }, onCancelled) {
  const note =
    state === 'leased'
      ? 'A worker is running it, and is not stopped. It will not be tried again.'
      : 'No worker will be given it, but one that has just begun running it is not stopped.';
  if (!confirm(`Cancel ${id}? ${note}`)) return;
  const { purged } = await call('POST', 'purge', { queue, keys: [key], from_ms: enqueued_at_ms, to_ms: enqueued_at_ms + 1 });
  if (!purged) return show(`${id} was not cancelled: it has finished, or has a newer payload`);
  show(`Cancelled ${id}`, { note });
  onCancelled?.();
}

function progressOf({ parts, completed, dead, cancelled }) {
  const failures = [...(dead ? [`${count(dead)} dead`] : []), ...(cancelled ? [`${count(cancelled)} cancelled`] : [])];
  const done =
    parts === null ? `${count(completed)} completed, of a count that is not yet given` : `${count(completed)} of ${count(parts)} completed`;
  const bar = parts ? [el('progress', { max: parts, value: completed, ariaLabel: 'Completed parts' })] : [];
  return [[done, ...failures].join(', '), ...bar];
}

/** Keeps up with the batch for as long as its final job is shown and awaits it. */
function followProgress({ state, progress, own_batch }) {
  const shown = el('div', {}, ...progressOf(progress));
  async function refresh() {
    if (!dialog.open || !shown.isConnected) return;
    const job = await call('GET', targetOf('batches', { batch: own_batch })).catch((error) => error);
    if (!dialog.open || !shown.isConnected) return;
    if (job instanceof Error) shown.replaceChildren(job.message);
    else if (job.state !== 'awaiting') return showJob(job);
    else shown.replaceChildren(...progressOf(job.progress));
    setTimeout(refresh, REFRESH_MS);
  }
  if (state === 'awaiting') setTimeout(refresh, REFRESH_MS);
  return shown;
}

function showBatch(batch) {
  call('GET', targetOf('batches', { batch })).then(showJob, ({ message }) => show(message));
}

export function showJob(job, onCancelled) {
  const { id, key, state, payload, payload_base64, headers = {}, behind, result, result_base64, progress, batch, ...rest } = job;
  // Its turn decides that, and no time.
  if (state === 'blocked') delete rest.next_attempt_at_ms;
  const fields = [
    ['state', pill(state, STATE_TONES[state] ?? 'accent')],
    ...(STATE_NOTES[state] ? [['meaning', STATE_NOTES[state]]] : []),
    ...(behind ? [['waits behind', link(behind, () => lookUp(behind, job.queue))]] : []),
    ...(progress ? [['progress', followProgress(job)]] : []),
    ...(batch ? [['part of', link('its batch', () => showBatch(batch))]] : []),
    ...Object.entries(rest).map(([name, value]) =>
      /_(at|until)_ms$/.test(name) ? [name.slice(0, -3), dateAndTime(value)] : [name, value],
    ),
    ...(job.order_key ? [['full ID', id]] : []),
    ['key', key],
  ];
  const kind = (payload ?? payload_base64) === undefined ? 'Result' : 'Payload';
  show(givenId(job), {
    fields: fields.map(([name, value]) => [name.replaceAll('_', ' '), value]),
    headers: Object.entries(headers),
    caption: (payload_base64 ?? result_base64) ? `${kind}, in Base64` : kind,
    payload: payload ?? payload_base64 ?? result ?? result_base64,
  });
  if (job.state === 'dead') offer('Redrive', () => redriveOne(job).then(([, outcome]) => show(outcome)));
  else if (!job.finished_at_ms) offer('Cancel job', () => cancel(job, onCancelled));
}

/** With a `key`, no later job that has the ID will do. */
export function lookUp(id, queue, { orderKey, key, onCancelled } = {}) {
  const query = new URLSearchParams({ queue, ...(orderKey && { order_key: orderKey }) });
  const ticket = ++lookUps;
  // An answer that comes at once needs no word before it.
  let isAwaited = false;
  const slow = setTimeout(() => {
    isAwaited = true;
    show('Looking it up…');
  }, PROMPT_MS);
  const ifWanted = (action) => (answer) => {
    clearTimeout(slow);
    if (ticket === lookUps && (dialog.open || !isAwaited)) action(answer);
  };
  const hint = orderKey || key ? '' : 'If the job has an order key, give that too.';
  call('GET', targetOf('jobs', { id }, query)).then(
    ifWanted((job) => (key && job.key !== key ? show(`The ID ${givenId(job)} now stands for another job`) : showJob(job, onCancelled))),
    ifWanted(({ message, status }) => show(message, { note: status === 404 ? hint : '' })),
  );
}

// The field has several lines only so that an ID with a line break can be pasted.
$('#lookup textarea').onkeydown = (event) => {
  if (event.key !== 'Enter' || event.shiftKey) return;
  event.preventDefault();
  event.target.form.requestSubmit();
};

// The field turns a carriage return into a line feed.
let pasted = '';
$('#lookup textarea').onpaste = ({ clipboardData }) => void (pasted = clipboardData.getData('text/plain'));

$('#lookup').onsubmit = (event) => {
  event.preventDefault();
  const typed = event.target.job.value;
  lookUp(pasted.replaceAll(/\r\n?/g, '\n') === typed ? pasted : typed, event.target.queue.value, {
    orderKey: event.target.order_key.value,
  });
};
