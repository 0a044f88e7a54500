import { call, segment } from './api.js';
import { $, el } from './dom.js';

const PAYLOAD_CHARS_SHOWN = 20_000;
const dialog = $('#job');

function show(title, fields = [], payload = '') {
  dialog.querySelector('h2').textContent = title;
  dialog.querySelector('dl').replaceChildren(...fields.flatMap(([name, value]) => [el('dt', {}, name), el('dd', {}, value)]));
  dialog.querySelector('pre').textContent = payload.length > PAYLOAD_CHARS_SHOWN ? `${payload.slice(0, PAYLOAD_CHARS_SHOWN)}…` : payload;
  $('#job-action').hidden = true;
  dialog.showModal();
}

function offer(textContent, action) {
  const onclick = () =>
    action().then(
      (outcome) => outcome && show(outcome),
      ({ message }) => show(message),
    );
  Object.assign($('#job-action'), { hidden: false, textContent, onclick });
}

/** Resolves to a sentence that says what happened. */
export async function redriveOne({ id, key, queue }) {
  const { redriven } = await call('POST', 'dead/redrive', { queue, keys: [key] });
  return redriven ? `Redrove ${id}` : `${id} was not redriven: it is gone, or a live job has its ID`;
}

/** By key, since the ID may be another job's by now, and by time, since a later payload keeps the key. */
async function cancel({ id, key, queue, enqueued_at_ms }) {
  const { purged } = await call('POST', 'purge', { queue, keys: [key], from_ms: enqueued_at_ms, to_ms: enqueued_at_ms + 1 });
  return purged ? `Cancelled ${id}` : `${id} was not cancelled: it has finished, or has a newer payload`;
}

export function showJob(job) {
  const { id, payload, payload_base64, headers = {}, ...rest } = job;
  const fields = Object.entries(rest).map(([name, value]) =>
    name.endsWith('_at_ms') ? [name.slice(0, -3).replaceAll('_', ' '), new Date(value).toLocaleString()] : [name, value],
  );
  show(id, [...fields, ...Object.entries(headers), ...(payload_base64 ? [['payload', 'shown in Base64']] : [])], payload ?? payload_base64);
  if (job.state === 'dead') {
    offer('Redrive', () => redriveOne(job));
  } else {
    offer('Cancel job', async () => confirm(`Cancel ${id}? It will not run.`) && cancel(job));
  }
}

const pathOf = (id, queue) => `jobs/${segment(id)}?queue=${encodeURIComponent(queue)}`;

// The field has several lines only so that an ID with a line break can be pasted.
$('#lookup textarea').onkeydown = (event) => {
  if (event.key !== 'Enter' || event.shiftKey) return;
  event.preventDefault();
  event.target.form.requestSubmit();
};

$('#lookup').onsubmit = (event) => {
  event.preventDefault();
  call('GET', pathOf(event.target.job.value, event.target.queue.value)).then(showJob, ({ message }) => show(message));
};
