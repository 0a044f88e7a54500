// What the page says and does when things go wrong. Statistics that are hard to bring about are edited on their way in.
import assert from 'node:assert/strict';
import { after, afterEach, before, beforeEach, test } from 'node:test';
import { base, call, hideHistory, launch } from './support.js';

const queue = 'truth';
let browser;
let page;

before(async () => (browser = await launch()));
beforeEach(async () => {
  page = await browser.newPage();
  await hideHistory(page);
});
afterEach(async () => {
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await page.close();
  await call('POST', 'purge', { queue });
  await call('POST', 'dead/delete', { queue });
});
after(() => browser?.close());

const nextStats = () => page.waitForResponse(/v1\/stats/);
const rowOf = (type) => page.locator('#types tbody tr', { hasText: type });

async function openWith(edit) {
  await page.route(/v1\/stats/, async (route) => {
    const json = await (await route.fetch()).json();
    edit(json);
    await route.fulfill({ json });
  });
  await page.goto(base);
}

async function openAt(type) {
  await page.goto(base);
  await page.fill('#search', `${queue}/${type}`);
  await rowOf(type).waitFor();
}

async function bury(type, count) {
  await call('POST', 'jobs', { jobs: Array.from({ length: count }, () => ({ queue, type })) });
  for (let i = 0; i < count; i++) {
    const {
      jobs: [{ lease }],
    } = await call('POST', 'leases', { queue, types: [type] });
    await call('POST', 'outcomes', { outcomes: [{ lease, action: 'fail', permanent: true }] });
  }
  await openAt(type);
  await rowOf(type)
    .getByRole('button', { name: `${count}`, exact: true })
    .click();
  await page.getByText(`${count} dead letters shown`).waitFor();
}

const deadOf = async (type) => (await call('GET', `dead?queue=${queue}&type=${type}`)).jobs.length;
const typeWith = (fields) => ({
  queue,
  waiting: 0,
  delayed: 0,
  oldest_age_ms: 0,
  enqueued: 0,
  completed: 0,
  failed: 0,
  dead: 0,
  ...fields,
});

test('a cluster that refuses enqueues is not well', async () => {
  await openWith((stats) => Object.assign(stats, { refusing: true, refusal: 'Dead letters hold the disk.' }));
  await page.locator('#health.bad', { hasText: 'Refusing enqueues' }).waitFor();
  await page.locator('#fills.bad', { hasText: 'Full' }).waitFor();
  await page.locator('#troubles', { hasText: 'Dead letters hold the disk.' }).waitFor();
});

test('a stuck type keeps the backlog from clearing, and a failing one is not keeping up', async () => {
  let draining = 100_000;
  await openWith(
    (stats) =>
      (stats.types = [
        typeWith({ type: 'draining', cause: 'none', waiting: (draining -= 1000), completed: 100_000 - draining, oldest_age_ms: 9000 }),
        typeWith({ type: 'orphan', cause: 'no_workers', waiting: 5, oldest_age_ms: 5000 }),
        typeWith({ type: 'doomed', cause: 'failing' }),
      ]),
  );
  await page.locator('#clears', { hasText: 'Not clearing' }).getByText('orphan').waitFor();
  await rowOf('doomed').getByText('Failing').waitFor();
});

test('a node that hangs is not shown as well for long', async () => {
  await page.goto(base);
  await page.getByText('all well').waitFor();
  await page.route(/v1\/stats/, () => {});
  await page.locator('#health', { hasText: 'Not updating' }).waitFor({ timeout: 20_000 });
});

test('a list that failed to load says so, and is loaded again', async () => {
  await page.route(/v1\/dead/, (route) => route.fulfill({ status: 503, json: { error: { message: 'no leader' } } }));
  await page.goto(base);
  await page.locator('#dead-shown', { hasText: 'could not be loaded: no leader' }).waitFor();
  await page.unroute(/v1\/dead/);
  await page.locator('#dead-shown', { hasText: /No dead letters|shown/ }).waitFor();
});

test('a wrong token gets a message', async () => {
  await page.route(/v1\//, (route) => route.fulfill({ status: 401, json: {} }));
  await page.goto(base);
  await page.getByLabel('Token').fill('wrong');
  await page.keyboard.press('Enter');
  await page.getByText('That token was not accepted.').waitFor();
});

test('a double click redrives one job, and Enter in the dialog redrives the rest', async () => {
  await bury('twice', 3);
  const { x, y } = await page.locator('#dead tbody').getByRole('button', { name: 'Redrive' }).first().boundingBox();
  const click = async (clickCount) => {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
  };
  await page.mouse.move(x + 5, y + 5);
  await click(1);
  await page.getByText('2 dead letters shown').waitFor();
  await click(2);
  await nextStats();
  assert.equal(await deadOf('twice'), 2);

  await page.click('#redrive-all');
  await page.locator('#redrive-start:enabled').waitFor();
  await page.locator('#redrive input').press('Enter');
  await page.locator('#dead-shown', { hasText: 'No dead letters' }).waitFor();
  assert.equal(await deadOf('twice'), 0);
});

test('a paused type with no job shows, keeps the focus, and is resumed with no exemption', async () => {
  await call('PUT', `policies/${queue}/idle`, { paused: true, weight: 2 });
  await openAt('idle');
  await rowOf('idle').getByText('Paused').waitFor();
  await rowOf('idle').getByRole('button', { name: 'Resume' }).focus();
  await nextStats();
  await nextStats();
  const resumed = page.waitForResponse((response) => response.request().method() === 'PUT');
  await page.keyboard.press('Enter');
  await resumed;
  assert.deepEqual((await call('GET', `policies/${queue}/idle`)).own, { weight: 2 });
});

test("on a phone a type's name stays beside its buttons, which set its limits", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  await call('POST', 'jobs', { jobs: [{ queue, type: 'limited' }] });
  await openAt('limited');
  await rowOf('limited').getByRole('button', { name: 'Limits' }).click();
  await page.getByLabel('Jobs at once').fill('4');
  await page.keyboard.press('Enter');
  await page.locator('#limits').waitFor({ state: 'hidden' });
  assert.deepEqual((await call('GET', `policies/${queue}/limited`)).own, { concurrency: 4 });
  const [left, scrolled] = await page.evaluate(() => [
    document.querySelector('#types td').getBoundingClientRect().left,
    document.querySelector('#types').scrollLeft,
  ]);
  assert.ok(scrolled > 0 && left >= 0, `the name is at ${left}, scrolled by ${scrolled}`);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390, 'the page itself must not scroll sideways');
});

test("a type's counts open its waiting jobs and its workers", async () => {
  const jobs = ['first', 'second', 'third'].map((id) => ({ id, queue, type: 'listed' }));
  await call('POST', 'jobs', { jobs });
  const {
    jobs: [{ id }],
  } = await call('POST', 'leases', { queue, worker: '<b>mailer</b>', lease_ms: 600_000 });
  await openAt('listed');
  await rowOf('listed').getByRole('button', { name: '1', exact: true }).click();
  await page
    .locator('#listing tr', { hasText: '<b>mailer</b>' })
    .getByText(/^1 listed/)
    .waitFor();
  await page.keyboard.press('Escape');
  await rowOf('listed').getByRole('button', { name: '2', exact: true }).click();
  await page
    .locator('#listing')
    .getByRole('button', { name: id === 'first' ? 'second' : 'first' })
    .click();
  await page.locator('#job[open]').getByRole('button', { name: 'Cancel job' }).waitFor();
});

test('no label of an axis is clipped', async () => {
  await openWith((stats) => (stats.types = [typeWith({ type: 'old', cause: 'none', waiting: 1, oldest_age_ms: 990_000 })]));
  await page.locator('#age-chart text', { hasText: '8.3 min' }).waitFor();
  const least = await page.evaluate(() => Math.min(...[...document.querySelectorAll('#charts text')].map((text) => text.getBBox().x)));
  assert.ok(least >= 0, `a label starts at ${least}`);
});

const enqueue = (id, type) => call('POST', 'jobs', { jobs: [{ id, queue, type }] });

async function lookUp(id) {
  await page.getByLabel('Job ID').fill(id);
  await page.keyboard.press('Enter');
  await page.locator('#job[open]').getByRole('button', { name: 'Cancel job' }).waitFor({ timeout: 10_000 });
}

test('Cancel takes only the job that is shown', async () => {
  await enqueue('reused', 'old');
  await page.goto(base);
  await lookUp('reused');
  await call('DELETE', `jobs/reused?queue=${queue}`);
  await enqueue('reused', 'new');
  page.on('dialog', (dialog) => dialog.accept());
  await page.click('#job-action');
  await page.locator('#job h2', { hasText: /cancelled/i }).waitFor();
  assert.equal((await call('GET', `jobs/reused?queue=${queue}`)).type, 'new');
  await page.keyboard.press('Escape');
  await lookUp('reused');
  await page.click('#job-action');
  await page.locator('#job h2', { hasText: 'Cancelled reused' }).waitFor();
  assert.equal((await call('GET', `jobs/reused?queue=${queue}`)).status, 404);
});

test('Cancel leaves a payload that has replaced the one shown', async () => {
  const edit = (payload) => call('POST', 'jobs', { jobs: [{ id: 'edited', queue, type: 't', payload, if_running: 'run_again' }] });
  await edit('old');
  await page.goto(base);
  await lookUp('edited');
  await edit('new');
  page.on('dialog', (dialog) => dialog.accept());
  await page.click('#job-action');
  await page.locator('#job h2', { hasText: /cancelled/i }).waitFor();
  assert.equal((await call('GET', `jobs/edited?queue=${queue}`)).payload, 'new');
  await page.keyboard.press('Escape');
  await lookUp('edited');
  await page.click('#job-action');
  await page.locator('#job h2', { hasText: 'Cancelled edited' }).waitFor();
  assert.equal((await call('GET', `jobs/edited?queue=${queue}`)).status, 404);
});

test('rows keep their places under the pointer', async () => {
  const names = ['above', 'aimed', 'below'];
  await openWith((stats) => (stats.types = names.map((type) => typeWith({ type, cause: 'paused' }))));
  await page.locator('#backlog-chart polyline').first().waitFor({ state: 'attached' });
  await rowOf('aimed').getByRole('button', { name: 'Resume' }).hover();
  names.shift();
  for (let i = 0; i < 3; i++) await nextStats();
  const resumed = page.waitForRequest((request) => request.method() === 'PUT');
  await page.mouse.down();
  await page.mouse.up();
  assert.match((await resumed).url(), /aimed$/);
});

test('a bulk redrive takes only what it counted', async () => {
  await bury('counted', 2);
  await page.click('#redrive-all');
  await page.locator('#redrive-start:enabled').waitFor();
  await enqueue('later', 'counted');
  const { jobs } = await call('POST', 'leases', { queue });
  await call('POST', 'outcomes', { outcomes: [{ lease: jobs[0].lease, action: 'fail', permanent: true }] });
  await page.click('#redrive-start');
  await page.locator('#redrive p', { hasText: 'Redrove' }).waitFor();
  await page.locator('#redrive-close', { hasText: 'Close' }).waitFor();
  assert.equal(await deadOf('counted'), 1);
});

/** Shows the types that `typesAt` gives for each second, and waits until so many have been drawn. */
async function play(samples, typesAt) {
  let second = 0;
  await openWith((stats) => Object.assign(stats, { time_ms: 1e12 + 1000 * second, types: typesAt(second++) }));
  while (second <= samples) await nextStats();
  return page.locator('#clears').innerText();
}

const draining = (type, waiting, completed) => typeWith({ type, cause: 'none', waiting, completed, oldest_age_ms: 9000 });

test('the backlog clears when its slowest type does', async () => {
  const clears = await play(2, (second) => [
    draining('quick', 6000 - 500 * second, 500 * second),
    { ...draining('slow', 1200 - 2 * second, 2 * second), queue: 'other' },
  ]);
  assert.match(clears, /10 min/);
});

test('a backlog that drains after a burst is shrinking', async () => {
  assert.match(await play(4, (second) => [draining('burst', second && 10_000 - 100 * second, 100 * second)]), /shrinking/);
});

test('a type whose jobs only fail is not clearing', async () => {
  const failing = (second) => typeWith({ type: 'doomed', cause: 'none', delayed: 120, failed: 120 * second });
  assert.match(await play(2, (second) => [failing(second)]), /Not clearing/);
});

test("a queue's own quota does not make the disk full", async () => {
  await openWith((stats) => Object.assign(stats, { refusing: true, refusal: 'At its own quota.', queue_quotas_only: true }));
  await page.locator('#troubles', { hasText: 'At its own quota.' }).waitFor();
  assert.match(await page.locator('#fills').innerText(), /has room for/);
});

test('Limits names a shared limit, and gives the focus back', async () => {
  await call('PUT', 'limits/truthful', { concurrency: 7 });
  await call('PUT', `policies/${queue}/shares`, { limit: 'truthful' });
  await enqueue('s', 'shares');
  await openAt('shares');
  await rowOf('shares').getByRole('button', { name: 'Limits' }).press('Enter');
  await page.locator('#limits[open]').waitFor();
  for (let i = 0; i < 2; i++) await nextStats();
  const text = await page.locator('#limits p').innerText();
  await page.keyboard.press('Escape');
  assert.deepEqual([await page.evaluate(() => document.activeElement.textContent), /truthful: 7 at once/.test(text)], ['Limits', true]);
});

test('Limits saves only the fields that were changed', async () => {
  const path = `policies/${queue}/contested`;
  await call('PUT', path, { rate_per_s: 3 });
  await enqueue('contested', 'contested');
  await openAt('contested');
  const save = async (meanwhile, rate) => {
    await rowOf('contested').getByRole('button', { name: 'Limits' }).press('Enter');
    await page.locator('#limits[open]').waitFor();
    await call('PUT', path, meanwhile);
    await page.locator('#limits [name=rate_per_s]').fill(rate);
    await page.keyboard.press('Enter');
    await page.locator('#limits').waitFor({ state: 'hidden' });
    return (await call('GET', path)).own;
  };
  assert.deepEqual(await save({ concurrency: 5 }, '100'), { rate_per_s: 100, concurrency: 5 });
  assert.deepEqual(await save({ concurrency: 6 }, ''), { concurrency: 6 });
  assert.deepEqual(await save({ concurrency: 7 }, ''), { concurrency: 7 });
});

test('names that are dots, or have a line break, can be reached', async () => {
  await Promise.all(['.', '..', 'two\nlines'].map((id) => enqueue(id, '.')));
  await openAt('.');
  for (const id of ['.', '..', 'two\nlines']) {
    await lookUp(id);
    assert.equal(await page.locator('#job h2').textContent(), id);
    await page.keyboard.press('Escape');
  }
  page.on('dialog', (dialog) => dialog.accept());
  await rowOf('.').getByRole('button', { name: 'Pause' }).click();
  await rowOf('.').getByRole('button', { name: 'Resume' }).click();
});

test('on a phone the dialogs can be read', async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  await bury('narrow', 2);
  await page.click('#redrive-all');
  const [dialog, field] = await Promise.all(['#redrive', '#redrive label'].map((part) => page.locator(part).boundingBox()));
  await page.keyboard.press('Escape');
  await enqueue('a-job-whose-id-is-rather-long-and-wraps', 'narrow');
  await rowOf('narrow').getByRole('button', { name: '1', exact: true }).click();
  const state = await page.locator('#listing td:nth-child(2)').boundingBox();
  assert.deepEqual([field.x >= dialog.x + 20, state.width > 60], [true, true]);
});

test('salvaged dead letters are counted, and listed apart from the others', async () => {
  await bury('failed', 2);
  await openWith((stats) => (stats.salvaged = 1200));

  await page.getByRole('button', { name: '1,200 salvaged' }).click();

  await page.getByText('No dead letters').waitFor();
  assert.ok(await page.locator('#redrive-all').isDisabled());
});
