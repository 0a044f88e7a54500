// Ways in which the page has misled a new user. See journal/bugs/dashboard-faults.md.
import assert from 'node:assert/strict';
import { after, afterEach, before, beforeEach, test } from 'node:test';
import { base, call, hideHistory, launch, scriptStats } from './support.js';

const queue = 'faults';
const MB = 2 ** 20;
const NOW = 1e12;
let browser;
let page;

before(async () => (browser = await launch()));
beforeEach(async () => {
  page = await browser.newPage({ viewport: { width: 1400, height: 700 } });
  page.setDefaultTimeout(15_000);
  await hideHistory(page);
});
afterEach(async () => {
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await page.close();
  await call('POST', 'purge', { queue });
});
after(() => browser?.close());

const textOf = (selector) => page.locator(selector).textContent();
const buttonOf = (type, name) => page.locator('#types tbody tr', { hasText: type }).getByRole('button', { name, exact: true });
const idle = { queue, cause: 'none', waiting: 0, running: 0, delayed: 0, oldest_age_ms: 0, enqueued: 0, completed: 0, failed: 0, dead: 0 };
const behind = (type, cause, more) => ({ ...idle, type, cause, waiting: 20, oldest_age_ms: 9000, ...more });

function episode(type, cause, secondsAgo, max_waiting) {
  const began_at_ms = NOW - 1000 * secondsAgo;
  const causes = cause ? [{ cause, first_seen_at_ms: began_at_ms, last_seen_at_ms: NOW }] : [];
  return { queue, type, began_at_ms, last_seen_at_ms: NOW, max_waiting, max_age_ms: 9000, max_mean_run_us: 9e5, causes };
}

async function headline(episodes, types = [], sample = {}) {
  const samples = [{ time_ms: NOW, span_ms: 10_000, silent_nodes: [], queues: [], ...sample }];
  await page.route(/v1\/history/, (route) => route.fulfill({ json: { samples, episodes } }));
  await scriptStats(page, () => ({ types }));
  await page.locator('#headline', { hasNotText: 'Reading' }).waitFor();
  return textOf('#headline');
}

async function openAt(type) {
  await page.goto(base);
  await page.fill('#search', `${queue}/${type}`);
}

test('a Resume that is called off leaves the type paused', async () => {
  for (const type of ['held', '*']) await call('PUT', `policies/${queue}/${type}`, { paused: true });
  try {
    await openAt('held');
    await Promise.all([page.waitForEvent('dialog').then((dialog) => dialog.dismiss()), buttonOf('held', 'Resume').click()]);
    assert.equal((await call('GET', `policies/${queue}/held`)).own.paused, true);
  } finally {
    for (const type of ['held', '*']) await call('PUT', `policies/${queue}/${type}`, { paused: null });
  }
});

test('a type that turns slow beside an older backlog has its own time', async () => {
  await headline([episode('bulk', 'workers_busy', 100, 6000), episode('slow', 'slow_handlers', 50, 30)]);
  assert.match(await textOf('#incidents tbody'), /^slow.*50 s so far.*bulk.*100 s so far/);
});

test('the headline prefers a type whose jobs die to a few strays', async () => {
  const types = [behind('stray', 'no_workers'), { ...idle, type: 'doomed', cause: 'failing', failed: 500, dead: 500 }];
  assert.match(await headline([episode('stray', 'no_workers', 100, 20), episode('doomed', 'failing', 50, 0)], types), /doomed/);
});

test('the headline prefers an outage to any type', async () => {
  assert.match(await headline([episode('stray', 'no_workers', 100, 20)], [], { partial: true, silent_nodes: [2, 3] }), /Node 2.*Node 3/);
});

test('the headline gives advice for the present cause', async () => {
  const said = await headline([episode('mail', 'no_workers', 100, 3000)], [behind('mail', 'workers_busy')]);
  assert.match(said, /Workers busy/);
  assert.doesNotMatch(said, /Start one/);
});

test('a backlog behind order keys is said to be so', async () => {
  assert.match(await headline([episode('edit', undefined, 100, 20)], [behind('edit', 'order_keys')]), /Behind order keys/);
});

test('jobs that only fail are failing between their retries too', async () => {
  const step = await scriptStats(page, (s) => ({ types: [{ ...idle, type: 't', completed: 9, failed: s && 10, delayed: s && 10 }] }), 100);
  while ((await step()) <= 300) assert.equal(await textOf('#types tbody .pill'), 'Failing');
});

test('a disk that was full and drains is not filling', async () => {
  const step = await scriptStats(page, (second) => {
    const enqueued = 100 * Math.min(second, 48);
    const completed = 10 * Math.max(0, second - 48);
    const bytes = ((enqueued - completed) * MB) / 10;
    const type = behind('t', 'workers_busy', { waiting: enqueued - completed, enqueued, completed, bytes });
    return { room: 480 * MB - bytes, refusing: second === 48, refusal: 'Full.', types: [type], node: { disk_quota_bytes: 500 * MB } };
  });
  while ((await step()) < 68);
  while ((await step()) < 120) {
    assert.match(await textOf('#fills strong'), /Nearly full|Not filling/);
    assert.doesNotMatch(await textOf('#clears'), /senders/);
  }
});

test('a click after a scroll counts, and one that is ignored says so', async () => {
  const jobs = [1, 2, 3, 4].map((at) => ({ id: `d${at}`, key: `${at}`, queue, type: 't', attempts: 1, died_at_ms: -at }));
  await page.route(/v1\/dead\?/, (route) => route.fulfill({ json: { jobs } }));
  await page.route(/dead\/redrive/, (route) => jobs.shift() && route.fulfill({ json: { redriven: 1 } }));
  await scriptStats(page, () => ({ types: [] }));
  const second = page.locator('#dead tbody tr').nth(1);
  await second.getByRole('button', { name: 'Redrive' }).hover();
  await page.waitForTimeout(500);
  await second.evaluate(async (row) => {
    scrollBy(0, -row.offsetHeight);
    await new Promise(requestAnimationFrame);
  });
  const click = () => page.mouse.down().then(() => page.mouse.up());
  await click();
  await page.getByText('Redrove d1').waitFor();
  await click();
  await page.getByText('The rows had moved').waitFor();
  await click();
  await page.getByText('Redrove d2').waitFor();
});

test('a listed job that has since gone is not offered for cancelling', async () => {
  await call('POST', 'jobs', { jobs: [{ id: 'gone', queue, type: 'listed' }] });
  await openAt('listed');
  await buttonOf('listed', '1').click();
  await page.getByText('1 job shown').waitFor();
  await call('POST', 'purge', { queue });
  await page.locator('#listing').getByRole('button', { name: 'gone' }).click();
  await page.locator('#job').waitFor();
  assert.ok(await page.locator('#job-action').isHidden());
});

test('a blocked job has no time for its next attempt', async () => {
  await call('POST', 'jobs', { jobs: ['one', 'two'].map((id) => ({ id, queue, type: 'keyed', order_key: 'k' })) });
  await openAt('keyed');
  await buttonOf('keyed', '2').click();
  await page.locator('#listing').getByRole('button', { name: 'two' }).click();
  await page.getByText('waits behind').waitFor();
  assert.doesNotMatch(await textOf('#job'), /next attempt/);
});

test('a pasted ID keeps its carriage return', async () => {
  await call('POST', 'jobs', { jobs: [{ id: 'a\r\nb', queue, type: 'pasted' }] });
  await page.goto(base);
  await page.getByLabel('Job ID').evaluate((field) => {
    const clipboardData = new DataTransfer();
    clipboardData.setData('text/plain', 'a\r\nb');
    field.dispatchEvent(new ClipboardEvent('paste', { clipboardData }));
    field.value = 'a\r\nb';
  });
  await page.getByLabel('Job ID').press('Enter');
  await page.locator('#job').waitFor();
  assert.match(await textOf('#job'), /pasted/);
});

test('an exact match comes first', async () => {
  await scriptStats(page, () => ({ types: [behind('mail.digest', 'workers_busy'), { ...idle, type: 'mail' }] }));
  await page.fill('#search', 'mail');
  assert.deepEqual(await page.locator('#types td:first-child b').allTextContents(), ['mail', 'mail.digest']);
});

test('the focus stays near after the last Show more', async () => {
  await scriptStats(page, () => ({ types: Array.from({ length: 20 }, (_, i) => ({ ...idle, type: `t${i}` })) }));
  await page.locator('#more-types').press('Enter');
  assert.equal(await page.evaluate(() => document.activeElement.id), 'types-shown');
});

test('the meter of a full disk has the colour of trouble', async () => {
  await scriptStats(page, () => ({ types: [], room: 0 }));
  const toneOf = (selector) => page.$eval(selector, (each) => getComputedStyle(each).getPropertyValue('--tone'));
  assert.equal(await toneOf('#nodes progress'), await toneOf('#nodes .pill'));
});

test('a node that hears no other says that the others may be serving', async () => {
  const { nodes } = await call('GET', 'stats');
  const silent_nodes = [2, 3].map((id) => ({ id, address: `${id}` }));
  await scriptStats(page, () => ({ types: [], nodes: nodes.slice(0, 1), silent_nodes, missing_shards: [1] }));
  assert.match(await textOf('#troubles li:first-child'), /only 1 of 3 nodes. The others may be serving/);
});

test('a shard is not called leaderless because one follower is cut off from its leader', async () => {
  const [node] = (await call('GET', 'stats')).nodes;
  const nodes = [{ leading: true }, {}, { trouble: 'no leader' }].map((replica, at) => ({
    ...node,
    id: at + 1,
    replicas: [{ shard: 1, ...replica }],
  }));
  await scriptStats(page, () => ({ types: [], nodes }));
  assert.equal(await textOf('#troubles'), 'Shard 1: led by another node, but node 3 says: no leader');
});

test('rates and incidents go on after cluster time is set back', async () => {
  let now = NOW;
  await page.route(/v1\/history/, (route) => {
    const began = { ...episode(now === NOW ? 'before' : 'after', 'no_workers', 0, 20), began_at_ms: now - 9000, last_seen_at_ms: now };
    const samples = [{ time_ms: now, span_ms: 10_000, silent_nodes: [], queues: [] }];
    const isNew = now > Number(new URL(route.request().url()).searchParams.get('after_ms'));
    return route.fulfill({ json: isNew ? { samples, episodes: [began] } : { samples: [], episodes: [] } });
  });
  const step = await scriptStats(page, (second) => ({
    time_ms: now + 1000 * second,
    types: [{ ...idle, type: 't', enqueued: 777 * second }],
  }));
  await page.locator('#headline', { hasText: 'before' }).waitFor();
  now -= 3_600_000;
  await step();
  await step();
  assert.match(await textOf('#types tbody'), /777/);
  await page.locator('#headline', { hasText: 'after' }).waitFor();
});
