// What someone sees who opens the page well into an incident.
import assert from 'node:assert/strict';
import { after, afterEach, before, beforeEach, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { base, call, launch } from './support.js';

const queue = 'history';
const NOON = Date.UTC(2030, 0, 1, 12);
const minute = (n) => NOON + 60_000 * n;
let browser;
let page;
let errors;

before(async () => (browser = await launch()));
beforeEach(async () => {
  page = await browser.newPage({ viewport: { width: 390, height: 800 }, timezoneId: 'UTC' });
  errors = [];
  page.on('pageerror', (error) => errors.push(error.message));
});
afterEach(async () => {
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await page.close();
  await call('POST', 'purge', { queue });
  assert.deepEqual(errors, []);
});
after(() => browser?.close());

const textOf = (selector) => page.locator(selector).textContent();
const spell = (cause, from, to) => ({ cause, first_seen_at_ms: minute(from), last_seen_at_ms: minute(to) });
const episode = (type, max_waiting, ...causes) => ({
  queue,
  type,
  causes,
  max_waiting,
  began_at_ms: causes[0].first_seen_at_ms,
  last_seen_at_ms: Math.max(...causes.map((each) => each.last_seen_at_ms)),
  max_age_ms: 9000,
  max_mean_run_us: 900_000,
});

/** Opens the page at 12:30, on half an hour of made-up history. `at` changes each minute's samples. */
async function open({ episodes = [], types = [], at = () => ({}) }) {
  const samples = Array.from({ length: 181 }, (_, i) => ({
    time_ms: NOON + 10_000 * i,
    span_ms: 10_000,
    silent_nodes: [],
    queues: [{ queue, waiting: i, oldest_age_ms: 0 }],
    ...at(i / 6),
  }));
  const real = await call('GET', 'stats');
  await page.route(/v1\/stats/, (route) => route.fulfill({ json: { ...real, time_ms: minute(30), types } }));
  await page.route(/v1\/history/, (route) =>
    route.fulfill({ json: route.request().url().endsWith('=0') ? { samples, episodes } : { samples: [], episodes: [] } }),
  );
  await page.goto(base);
  await page.locator('#headline', { hasNotText: 'Reading' }).waitFor();
}

test('a page that is opened late has what the cluster saw before', async () => {
  const type = '<b id="planted">';
  await call('POST', 'jobs', { jobs: Array.from({ length: 7 }, () => ({ queue, type })) });
  const has = ({ queues }) => queues.some((each) => each.queue === queue && each.waiting === 7 && each.oldest_age_ms > 1000);
  while (!(await call('GET', 'history')).samples.some(has)) await sleep(500);
  await call('POST', 'purge', { queue });

  await page.goto(base);
  await page.locator('#incidents tbody tr').first().waitFor();
  await page.locator('#more-incidents').dispatchEvent('click');
  await page.locator('#incidents tbody tr', { hasText: `${type}${queue}` }).waitFor();
  assert.equal(await page.locator('#planted').count(), 0);
});

test('the headline names the type that turned slow, and no casualty or old pause', async () => {
  await open({
    episodes: [
      episode('parked', 90_000, spell('paused', 0, 30)),
      episode('early.casualty', 10, spell('workers_busy', 20, 30)),
      episode('culprit', 500, spell('on_trial', 20.1, 20.1), spell('slow_handlers', 20.25, 30)),
      episode('also.slow', 8000, spell('slow_handlers', 24, 30)),
      episode('late.casualty', 9000, spell('workers_busy', 26, 30), spell('slow_handlers', 28, 28)),
    ],
  });
  assert.equal(await textOf('#headline h2'), 'Trouble began at 12:20:00, 10 min ago, with culprit in history Slow handlers');
  assert.equal(await textOf('#ranges [aria-pressed=true]'), '15 min');
  assert.equal(await page.locator('#backlog-chart line.onset').count(), 1);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  await page.getByRole('button', { name: '4 types' }).click();
  assert.deepEqual(await page.locator('#listing td:first-child').allTextContents(), [
    'early.casualty',
    'culprit',
    'also.slow',
    'late.casualty',
  ]);
});

test('a type that was a little behind before it turned slow dates from then', async () => {
  await open({ episodes: [episode('culprit', 500, spell('workers_busy', 1, 19), spell('slow_handlers', 20, 30))] });
  assert.match(await textOf('#headline h2'), /12:20:00.*culprit.*Slow handlers/);
});

test('a type that turns slow beside a job behind an order key dates from then', async () => {
  await open({ episodes: [episode('culprit', 500, spell('order_keys', 1, 19), spell('slow_handlers', 20, 30))] });
  assert.match(await textOf('#headline h2'), /12:20:00.*culprit.*Slow handlers/);
  assert.doesNotMatch(await textOf('#headline p'), /order keys/);
});

test('a type that falls behind again and again counts once', async () => {
  const relapses = [21, 23, 25, 27].map((at) => episode('casualty', 10, spell('workers_busy', at, at + 1)));
  await open({ episodes: [episode('culprit', 500, spell('slow_handlers', 20, 30)), ...relapses] });
  assert.match(await textOf('#headline p'), /At least 1 more type followed/);
  assert.match(await textOf('#incidents tbody'), /2 types/);
});

test('momentary readings do not name a long incident', async () => {
  await open({ episodes: [episode('glimpsed', 1, spell('no_workers', 2, 2), spell('no_workers', 5, 5))] });
  assert.match(await textOf('#incidents tbody'), /glimpsed.*Unknown/);
  assert.doesNotMatch(await textOf('#headline'), /no workers/i);
});

const waitingWith = (type, cause, bytes) => ({ queue, type, cause, bytes, waiting: 500, delayed: 0, oldest_age_ms: 9000 });

test('a full disk leaves the headline to the type that filled it', async () => {
  await open({
    episodes: [episode('many.small', 9000, spell('failing', 5, 30)), episode('orphan', 500, spell('no_workers', 10, 30))],
    types: [waitingWith('many.small', 'failing', 1e6), waitingWith('orphan', 'no_workers', 1e9)],
    at: (minutes) => ({ refusing: minutes >= 29 }),
  });
  assert.match(await textOf('#headline h2'), /12:10:00.*orphan.*No workers/);
  assert.match(await textOf('#headline p'), /Enqueues refused since 12:29:00/);
});

test('a full disk takes the headline from a type that did not fill it', async () => {
  await open({
    episodes: [episode('orphan', 500, spell('no_workers', 10, 30))],
    types: [waitingWith('orphan', 'no_workers', 1e6), { ...waitingWith('reminders', 'none', 1e9), waiting: 0 }],
    at: (minutes) => ({ refusing: minutes >= 29 }),
  });
  assert.match(await textOf('#headline'), /12:29:00.*Enqueues refused/);
});

test("one queue's quota does not take the headline", async () => {
  await open({
    episodes: [episode('culprit', 500, spell('slow_handlers', 10, 30))],
    at: (minutes) => (minutes >= 29 ? { refusing: true, queue_quotas_only: true } : {}),
  });
  assert.match(await textOf('#headline'), /12:10:00.*culprit.*Enqueues refused in a full queue since 12:29:00/);
});

test('a history that may have gaps says so', async () => {
  await page.route(/v1\/history/, (route) => route.fulfill({ json: { samples: [], episodes: [], partial: true } }));
  await page.goto(base);
  await page.locator('#headline', { hasText: /No incident on record.*may have gaps/s }).waitFor();
});

test('incidents that are over are listed, and no line is drawn through an outage', async () => {
  await open({
    episodes: [episode('mended', 5, spell('failing', 2, 5))],
    at: (minutes) => (minutes >= 10 && minutes <= 13 ? { partial: true, silent_nodes: [2] } : {}),
  });
  assert.match(await textOf('#headline'), /last incident ended at 12:13:00.*Node 2 not answering/);
  assert.match(await textOf('#incidents tbody'), /Node 2 not answering12:10:003 min.*mended.*Failing12:02:003 min/);
  await page.getByRole('button', { name: '1 h' }).click();
  assert.equal(await page.locator('#age-chart polyline').count(), 2);
});

test("a chart's legend follows the pointer", async () => {
  await open({});
  assert.match(await textOf('#backlog-chart figcaption'), /waiting 180/);
  await page.locator('#backlog-chart svg').hover({ position: { x: 1, y: 50 } });
  assert.match(await textOf('#backlog-chart'), /waiting 150.*12:25:00/);
});

test('without a history the page says so, and still draws what it sees', async () => {
  await page.route(/v1\/history/, (route) => route.fulfill({ status: 400, json: { error: { message: 'it needs format 5' } } }));
  await page.goto(base);
  await page.locator('#headline', { hasText: 'it needs format 5' }).waitFor();
  await page.locator('#backlog-chart polyline').first().waitFor({ state: 'attached' });
});

test('an ordered job has the ID that it was given, beside its key, tenant and priority', async () => {
  await call('POST', 'jobs', { jobs: [{ id: 'edit~1', queue, type: 'edit', order_key: 'dôc~42', tenant: 'acme', priority: 'high' }] });
  await open({ types: [{ queue, type: 'edit', cause: 'none', waiting: 1, delayed: 0, oldest_age_ms: 0 }] });
  await page.locator('#types tbody').getByRole('button', { name: '1', exact: true }).click();
  await page.locator('#listing td').first().waitFor();
  assert.deepEqual((await page.locator('#listing td').allTextContents()).slice(0, 4), ['edit~1', 'dôc~42', 'acme', 'high']);
});
