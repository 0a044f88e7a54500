import { call, segment } from './api.js';
import { $, el, link } from './dom.js';

const PAYLOAD_CHARS_SHOWN = 20_000;
const dialog = $('#job');

const pairsOf = (pairs) => pairs.flatMap(([name, value]) => [el('dt', {}, name), el('dd', {}, value)]);

function show(title, { note = '', fields = [], headers = [], payload = '' } = {}) {
  dialog.querySelector('h2').textContent = title;
  dialog.querySelector('p').textContent = note;
  dialog.querySelector('dl').replaceChildren(...pairsOf(fields));
  $('#job-headers dl').replaceChildren(...pairsOf(headers));
  $('#job-headers').hidden = headers.length === 0;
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
  return [redriven > 0, redriven ? `Redrove ${id}` : `${id} was not redriven: it is no longer a dead letter, or a live job has its ID`];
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

export function showJob(job, onCancelled) {
  const { id, payload, payload_base64, headers = {}, behind, result, result_base64, ...rest } = job;
  const fields = Object.entries(rest).map(([name, value]) =>
    /_(at|until)_ms$/.test(name) ? [name.slice(0, -3).replaceAll('_', ' '), new Date(value).toLocaleString()] : [name, value],
  );
  if (behind) fields.push(['waits behind', link(behind, () => lookUp(behind, job.queue))]);
  if (payload_base64) fields.push(['payload', 'shown in Base64']);
  if (result ?? result_base64) fields.push(['result', result ? 'shown below' : 'shown in Base64']);
  show(id, { fields, headers: Object.entries(headers), payload: payload ?? payload_base64 ?? result ?? result_base64 });
  if (job.state === 'dead') offer('Redrive', () => redriveOne(job).then(([, outcome]) => show(outcome)));
  else if (!job.finished_at_ms) offer('Cancel job', () => cancel(job, onCancelled));
}

export function lookUp(id, queue, { orderKey, onCancelled } = {}) {
  const query = new URLSearchParams({ queue, ...(orderKey && { order_key: orderKey }) });
  call('GET', `jobs/${segment(id)}?${query}`).then(
    (job) => showJob(job, onCancelled),
    ({ message }) => show(message),
  );
}

// The field has several lines only so that an ID with a line break can be pasted.
$('#lookup textarea').onkeydown = (event) => {
  if (event.key !== 'Enter' || event.shiftKey) return;
  event.preventDefault();
  event.target.form.requestSubmit();
};

$('#lookup').onsubmit = (event) => {
  event.preventDefault();
  lookUp(event.target.job.value, event.target.queue.value, { orderKey: event.target.order_key.value });
};
