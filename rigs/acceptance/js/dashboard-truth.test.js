// What the page says and does when things go wrong. Statistics that are hard to bring about are edited on their way in.
import assert from 'node:assert/strict';
import { after, afterEach, before, beforeEach, test } from 'node:test';
import { base, call, launch } from './support.js';

const queue = 'truth';
let browser;
let page;

before(async () => (browser = await launch()));
beforeEach(async () => (page = await browser.newPage()));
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
  const resumed = page.waitForResponse(/v1\/policies/);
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
