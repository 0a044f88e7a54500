import { call, targetOf } from './api.js';
import { $, announce } from './dom.js';

const FIELDS = ['rate_per_s', 'concurrency'];
const dialog = $('#limits');
const form = dialog.querySelector('form');
const say = (text) => (dialog.querySelector('p').textContent = text);

const pathOf = ({ queue, type }) => targetOf('policies', { queue, type });

export async function pause(name) {
  if (confirm(`Pause ${name.type} in ${name.queue}? Its jobs will wait until it is resumed.`)) {
    await call('PUT', pathOf(name), { paused: true });
    announce(`Paused ${name.type} in ${name.queue}.`);
  }
}

/** Clearing, where that is enough, lets a later pause of the whole queue cover this type too. */
export async function resume(name) {
  const { paused } = await call('GET', pathOf({ queue: name.queue, type: '*' }));
  if (paused && !confirm(`All of ${name.queue} is paused. Exempt ${name.type} from that pause, and from later ones?`)) return;
  await call('PUT', pathOf(name), { paused: paused ? false : null });
  announce(`Resumed ${name.type} in ${name.queue}.`);
}

/** Reading a shared limit takes a wider right than naming it. */
async function describeShared(name) {
  const { rate_per_s, concurrency } = await call('GET', targetOf('limits', { name })).catch(() => ({}));
  const figures = [rate_per_s && `${rate_per_s} a second`, concurrency && `${concurrency} at once`].filter(Boolean);
  return `It is also under the shared limit ${name}${figures.length ? `: ${figures.join(', ')}` : ''}.`;
}

export async function editLimits(name) {
  const policy = await call('GET', pathOf(name));
  const note = `An empty field takes the queue's default.${policy.limit ? ` ${await describeShared(policy.limit)}` : ''}`;
  edit(`${name.type} in ${name.queue}`, note, pathOf(name), policy);
}

export async function editTenantLimits({ queue, tenant }) {
  const path = targetOf('tenants', { queue, tenant });
  const note = "They count the tenant's jobs of all the queue's types, across the cluster. An empty field sets no limit.";
  edit(`${tenant} in ${queue}`, note, path, { own: await call('GET', path) });
}

function edit(subject, note, path, policy) {
  dialog.querySelector('h2').textContent = `Limits of ${subject}`;
  say(note);
  for (const field of FIELDS) {
    Object.assign(form[field], { value: policy.own[field] ?? '', placeholder: policy.own[field] ? '' : (policy[field] ?? 'none') });
  }
  form.onsubmit = (event) => {
    event.preventDefault();
    // Someone else may have set the other fields since they were loaded.
    const changes = FIELDS.map((field) => [field, form[field].value ? form[field].valueAsNumber : null]).filter(
      ([field, value]) => value !== (policy.own[field] ?? null),
    );
    if (changes.length === 0) return dialog.close();
    call('PUT', path, Object.fromEntries(changes)).then(
      () => {
        dialog.close();
        announce(`Saved the limits of ${subject}.`);
      },
      ({ message }) => say(message),
    );
  };
  dialog.showModal();
}

$('#limits-close').onclick = () => dialog.close();
