// The page's verdicts and forecasts over minutes of made-up statistics, and its use by touch.
import assert from 'node:assert/strict';
import { after, afterEach, before, beforeEach, test } from 'node:test';
import { base, call, hideHistory, launch, scriptStats } from './support.js';

const queue = 'verdicts';
const MB = 2 ** 20;
let browser;
let page;

before(async () => (browser = await launch()));
beforeEach(async () => {
  page = await browser.newPage({ viewport: { width: 390, height: 800 }, hasTouch: true });
  page.setDefaultTimeout(15_000);
  await hideHistory(page);
});
afterEach(async () => {
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await page.close();
  await call('POST', 'purge', { queue });
  await call('POST', 'dead/delete', { queue });
});
after(() => browser?.close());

const rowOf = (type) => page.locator('#types tbody tr', { hasText: type });
const textOf = (selector) => page.locator(selector).textContent();
const idle = { queue, cause: 'none', waiting: 0, running: 0, delayed: 0, oldest_age_ms: 0, enqueued: 0, completed: 0, failed: 0, dead: 0 };
const behind = (type, waiting, more) => ({ ...idle, type, waiting, cause: 'workers_busy', running: 2, oldest_age_ms: 9000, ...more });

const script = (at, stepSeconds) => scriptStats(page, at, stepSeconds);

/** What the two forecasts say at each step after `from`. */
async function forecasts(at, from, to) {
  const step = await script(at);
  const said = [];
  for (let second = 0; second < to; ) {
    second = await step();
    if (second > from) said.push({ second, clears: await textOf('#clears strong'), fills: await textOf('#fills strong') });
  }
  return said;
}

function assertAbout(text, minutes) {
  assert.match(text, / min$/);
  assert.ok(Math.abs(Number.parseFloat(text) / minutes - 1) < 0.35, `${text}, and not ${minutes}`);
}

async function placeOf(locator) {
  await locator.scrollIntoViewIfNeeded();
  const { x, y, width, height } = await locator.boundingBox();
  return [x + width / 2, y + height / 2];
}

async function pausedTypes(names) {
  const resumed = [];
  await page.route(/v1\/policies/, (route) => {
    if (route.request().method() === 'PUT') resumed.push(route.request().url().split('/').pop());
    return route.fulfill({ json: {} });
  });
  const step = await script(() => ({ types: names.map((type) => ({ ...idle, type, cause: 'paused' })) }));
  // The charts above the table appear with the second sample.
  await step();
  await page.waitForTimeout(1000);
  return [resumed, step];
}

const resumeOf = (type) => rowOf(type).getByRole('button', { name: 'Resume' });
const tapToResume = (place) =>
  Promise.all([page.waitForResponse((response) => response.request().method() === 'PUT'), page.touchscreen.tap(...place)]);

test('after one tap the rows keep their places for the next', async () => {
  const names = ['first', 'second', 'third'];
  const [resumed, step] = await pausedTypes(names);
  await placeOf(resumeOf('third'));
  await tapToResume(await placeOf(resumeOf('first')));
  const aim = await placeOf(resumeOf('second'));
  names.shift();
  await step();
  await tapToResume(aim);
  assert.deepEqual(resumed, ['first', 'second']);
});

test('a tap on a row that has just slid under the finger does nothing', async () => {
  const names = ['first', 'second', 'third'];
  const [resumed, step] = await pausedTypes(names);
  const setClock = (ms) => page.evaluate((ms) => void (performance.now = () => ms), ms);
  const aim = await placeOf(resumeOf('first'));
  await setClock(1e6);
  names.shift();
  await step();
  await page.touchscreen.tap(...aim);
  await setClock(1e6 + 1000);
  await tapToResume(await placeOf(resumeOf('third')));
  assert.deepEqual(resumed, ['third']);
});

async function leased(id, headers) {
  await call('POST', 'jobs', { jobs: [{ id, queue, type: id, headers }] });
  return (await call('POST', 'leases', { queue, lease_ms: 600_000 })).jobs[0].lease;
}

const bury = async (id) => call('POST', 'outcomes', { outcomes: [{ lease: await leased(id), action: 'fail', permanent: true }] });

async function openAt(type) {
  await page.goto(base);
  await page.fill('#search', `${queue}/${type}`);
}

async function lookUp(id) {
  await page.getByLabel('Job ID').fill(id);
  await page.keyboard.press('Enter');
  await page.locator('#job-action').waitFor();
}

test('a type whose jobs all fail for good is failing', async () => {
  await bury('doomed');
  await openAt('doomed');
  assert.equal(await rowOf('doomed').locator('.pill').textContent(), 'Failing');
});

test('so is one that used to succeed, until it does again', async () => {
  const step = await script((s) => ({ types: [{ ...idle, type: 't', completed: s < 120 ? 9 : 10, failed: s && 3, dead: s && 3 }] }), 40);
  const said = [];
  while ((await step()) <= 120) said.push(await textOf('#types tbody .pill'));
  assert.deepEqual(said, ['Failing', 'Failing', 'Keeping up']);
});

test('no type is keeping up while a shard is missing, or the page is stale', async () => {
  const step = await script((second) => ({ types: [{ ...idle, type: 't' }], missing_shards: second ? [] : [1] }));
  assert.equal(await textOf('#types tbody .pill'), 'Unknown');
  await step();
  assert.equal(await textOf('#types tbody .pill'), 'Keeping up');
  await page.route(/v1\/stats/, (route) => route.abort());
  await step();
  assert.equal(await textOf('#types tbody .pill'), 'Unknown');
  assert.match(await textOf('#troubles'), /What is shown is [\d.]+ m?s old/);
});

test('cancelling a running job says that it runs on', async () => {
  await leased('running');
  await page.goto(base);
  await lookUp('running');
  const asked = [];
  page.on('dialog', (dialog) => asked.push(dialog.message()) && dialog.accept());
  await page.click('#job-action');
  await page.getByText('Cancelled running').waitFor();
  for (const text of [asked[0], await textOf('#job')]) assert.match(text, /running it.* is not stopped/);
});

test("a double click on a job's Redrive says that it was redriven", async () => {
  await bury('twice');
  await page.goto(base);
  await lookUp('twice');
  const held = [];
  await page.route(/dead\/redrive/, (route) => held.push(route));
  await page.dblclick('#job-action');
  await page.waitForResponse(/v1\/stats/);
  assert.equal(held.length, 1);
  await held[0].continue();
  await page.locator('#job h2', { hasText: 'Redrove twice' }).waitFor();
  assert.equal(await textOf(':focus'), 'Close');
});

test("the focus goes to the outcome of a row's Redrive", async () => {
  await bury('keyed');
  await openAt('keyed');
  await rowOf('keyed').getByRole('button', { name: '1', exact: true }).last().press('Enter');
  await page.getByText('1 dead letter shown').waitFor();
  await page.locator('#dead tbody').getByRole('button', { name: 'Redrive' }).press('Enter');
  await page.locator('#dead-note:focus', { hasText: 'Redrove keyed' }).waitFor();
});

test("a job's headers stand apart, and once cancelled it leaves the list", async () => {
  await call('POST', 'jobs', { jobs: [{ id: 'listed', queue, type: 'listed', headers: { state: 'forged' } }] });
  await openAt('listed');
  await rowOf('listed').getByRole('button', { name: '1', exact: true }).click();
  await page.locator('#listing').getByRole('button', { name: 'listed' }).click();
  await page.locator('#job').waitFor();
  assert.doesNotMatch(await textOf('#job > dl'), /forged/);
  assert.match(await textOf('#job-headers'), /stateforged/);
  page.on('dialog', (dialog) => dialog.accept());
  await page.click('#job-action');
  await page.getByText('0 jobs shown').waitFor();
});

test('a cluster whose refusals come and go is full, and its backlog is not clearing', async () => {
  const at = (second) => {
    const phase = second % 32;
    return {
      refusing: phase < 4,
      refusal: 'Full.',
      room: phase * MB,
      types: [behind('t', 9000 - 10 * phase, { enqueued: 10 * second, completed: 10 * second })],
    };
  };
  for (const { clears, fills } of await forecasts(at, 0, 70)) assert.deepEqual([clears, fills], ['Not clearing', 'Full']);
});

test('a burst each minute gives a steady forecast', async () => {
  const at = (second) => {
    const waiting = 400 * Math.floor(1.5 + second / 60) - 2 * second;
    const bytes = (waiting * MB) / 10;
    return { room: 600 * MB - bytes, types: [behind('t', waiting, { bytes, completed: 2 * second })] };
  };
  for (const { second, clears, fills } of await forecasts(at, 92, 220)) {
    assert.equal(clears, 'Not clearing');
    assertAbout(fills, at(second).room / (28 * MB));
  }
});

test('long jobs on few slots are not stuck, and give a steady forecast', async () => {
  const at = (second) => {
    const completed = 2 * Math.floor(second / 40);
    return { types: [behind('t', 60 - completed, { completed, mean_run_us: completed && 40e6 })] };
  };
  for (const { second, clears } of await forecasts(at, 0, 200)) {
    if (second < 80) assert.equal(clears, '–');
    else assertAbout(clears, at(second).types[0].waiting / 3);
  }
});

for (const cause of ['slow_handlers', 'workers_busy']) {
  test(`a growing backlog of long jobs is not clearing beside quick ones that drain (${cause})`, async () => {
    const at = (second) => ({
      types: [
        behind('long', 100 + 10 * second, { cause, completed: 2 * second, mean_run_us: 2e6 }),
        behind('quick', 4000 - 40 * second, { completed: 40 * second, mean_run_us: 20_000 }),
      ],
    });
    for (const { clears } of await forecasts(at, 12, 60)) assert.equal(clears, 'Not clearing');
  });
}

test('counts that lag are said to', async () => {
  await script(() => ({ types: [behind('t', 5)], counts_lag: true }));
  assert.match(await textOf('#troubles'), /counts may be out of date/);
});

test('a backlog of unknown age is not called clear', async () => {
  await script(() => ({ types: [{ ...idle, type: 't', cause: 'order_keys', waiting: 5, blocked: 5, age_unknown: true }] }));
  assert.equal(await textOf('#oldest strong'), 'Unknown');
  assert.equal(await textOf('#clears strong'), 'Unknown');
  assert.match(await textOf('#types tbody tr'), /Unknown/);
});

test('silent workers are not called busy', async () => {
  await script(() => ({ types: [behind('t', 5, { cause: 'workers_silent' })] }));
  assert.equal(await textOf('#types tbody .pill'), 'Workers silent');
});

test('a drain that stops is soon stuck', async () => {
  const at = (second) => {
    const completed = 10 * Math.min(second, 60);
    return { types: [behind('t', 9000 - completed, { completed, running: second < 60 ? 2 : 0 })] };
  };
  await forecasts(at, 0, 100);
  assert.match(await textOf('#clears p'), /1 type stuck/);
});

test('the rates hold through a failover, which starts the counters again', async () => {
  const step = await script((second) => ({
    node: { replicas: [{ shard: 1, leading: true, term: second < 12 ? 1 : 2 }] },
    types: [{ ...idle, type: 't', completed: 100 * (second % 12) }],
  }));
  while ((await step()) < 20) assert.match(await textOf('#rate-chart figcaption'), /done 100/);
});

test('types that fall behind appear below a resting pointer', async () => {
  const step = await script((second) => ({ types: (second ? ['new', 'old'] : ['old']).map((type) => behind(type, 5)) }));
  await rowOf('old').locator('td').first().hover();
  await step();
  assert.deepEqual(await page.locator('#types td:first-child b').allTextContents(), ['old', 'new']);
  assert.match(await textOf('#types-shown'), /^2 of 2 types.*held/);
});

test('on a phone long names are whole, and buttons fit a finger', async () => {
  await script(() => ({ types: [behind('notifications.email.digest.weekly.for.workspace.owners', 5)] }));
  assert.ok(await page.locator('#types td:first-child').evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
  for (const button of await page.locator('#types tbody button').all()) assert.ok((await button.boundingBox()).height >= 44);
});

test('the dead letters that are shown are in order, the newest first', async () => {
  const jobs = [2, 3, 1].map((at) => ({ id: `d${at}`, key: `${at}`, queue, type: 't', attempts: 1, died_at_ms: at }));
  await page.route(/v1\/dead/, (route) => route.fulfill({ json: { jobs } }));
  await page.goto(base);
  await page.getByText('3 dead letters shown').waitFor();
  assert.deepEqual(await page.locator('#dead td:first-child').allTextContents(), ['d3', 'd2', 'd1']);
});
