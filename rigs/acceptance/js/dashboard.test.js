import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { after, before, test } from 'node:test';
import { base, call, launch } from './support.js';

const queue = 'board';
const markup = '<img src=x onerror=alert(1)><b id="planted">';
const complaints = [];
let browser;
let page;

before(async () => {
  const types = Array.from({ length: 4000 }, (_, i) => ({ queue, type: `board.type${i}` }));
  await call('POST', 'jobs', { jobs: [...types, { id: markup, queue: markup, type: markup, payload: markup }] });
  const {
    jobs: [{ lease }],
  } = await call('POST', 'leases', { queue: markup });
  await call('POST', 'outcomes', { outcomes: [{ lease, action: 'fail', error: markup, permanent: true }] });

  browser = await launch();
  page = await browser.newPage();
  page.on('pageerror', (error) => complaints.push(error.message));
  page.on('console', (message) => message.type() === 'error' && complaints.push(message.text()));
  page.on('request', (request) => request.url().startsWith(base) || complaints.push(request.url()));
  await page.goto(base);
});

after(async () => {
  await browser?.close();
  await call('POST', 'purge', { queue });
});

test('it shows the nodes and draws live charts', async () => {
  await page.getByText('3 nodes, all well').waitFor();
  await page.locator('#backlog-chart polyline').first().waitFor({ state: 'attached' });
  assert.equal(await page.locator('#nodes li').count(), 3);
});

test('it finds one type among 4,000, says why it waits, and pauses it', async () => {
  await page.fill('#search', 'board.type3999');
  const row = page.locator('#types tbody tr');
  await row.getByText('No workers').waitFor();
  assert.equal(await row.count(), 1);
  page.once('dialog', (dialog) => dialog.accept());
  await row.getByRole('button', { name: 'Pause' }).click();
  await row.getByText('Paused').waitFor();
  assert.equal((await call('GET', `policies/${queue}/board.type3999`)).paused, true);
});

test('a finished job shows its result as text, and cannot be cancelled', async () => {
  await call('PUT', 'policies/kept/*', { keep_finished_ms: 600_000 });
  await call('POST', 'jobs', { jobs: [{ id: 'kept-job', queue: 'kept', type: 't' }] });
  const { jobs } = await call('POST', 'leases', { queue: 'kept' });
  await call('POST', 'outcomes', { outcomes: [{ lease: jobs[0].lease, action: 'complete', result: markup }] });
  await page.getByLabel('Job ID').fill('kept-job');
  await page.keyboard.press('Enter');
  await page.locator('#job[open]').getByText('completed').waitFor();
  assert.equal(await page.locator('#job pre').textContent(), markup);
  assert.ok(await page.locator('#job-action').isHidden());
  await page.keyboard.press('Escape');
});

test("a final job shows its batch's progress as it goes", async () => {
  const { results } = await call('POST', 'jobs', { jobs: [{ id: 'final-job', queue: 'parts', type: 'f', parts: 2 }] });
  await page.getByLabel('Job ID').fill('final-job');
  await page.keyboard.press('Enter');
  await page.locator('#job[open]').getByText('0 of 2 completed').waitFor();
  await call('POST', 'jobs', { jobs: [{ queue: 'parts', type: 'p', batch: results[0].batch, part: 0 }] });
  const { jobs } = await call('POST', 'leases', { queue: 'parts', wait_ms: 5000 });
  await call('POST', 'outcomes', { outcomes: [{ lease: jobs[0].lease, action: 'complete' }] });
  await page.locator('#job[open]').getByText('1 of 2 completed').waitFor();
  await page.keyboard.press('Escape');
  await call('POST', 'purge', { queue: 'parts' });
});

test('a job is looked up, and its text stays text', async () => {
  await page.getByLabel('Job ID').fill(markup);
  await page.keyboard.press('Enter');
  await page.locator('#job[open]').waitFor();
  assert.equal(await page.locator('#job pre').textContent(), markup);
  await page.keyboard.press('Escape');
  await page.fill('#search', 'planted');
  await page.locator('#types tbody').getByRole('button', { name: '1', exact: true }).click();
  await page.locator('#dead tbody').getByTitle(markup, { exact: true }).waitFor();
  assert.equal(await page.locator('#planted').count(), 0);
});

test('dead letters are counted and then redriven', async () => {
  await page.click('#redrive-all');
  await page
    .locator('#redrive')
    .getByText(/^1 dead letter of .* would run again/)
    .waitFor();
  await page.click('#redrive-start');
  await page
    .locator('#redrive')
    .getByText(/^Redrove 1 dead letter/)
    .waitFor();
  assert.notEqual((await call('GET', `jobs/${encodeURIComponent(markup)}`)).state, 'dead');
  assert.deepEqual(complaints, []);
});

test('a page of another origin cannot enqueue', async () => {
  const server = createServer((_, response) => response.end('elsewhere')).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const other = await browser.newPage();
  await other.goto(`http://127.0.0.1:${server.address().port}`).finally(() => server.close());
  const body = JSON.stringify({ jobs: [{ id: 'from-elsewhere', type: 't' }] });
  const kind = await other.evaluate(
    async ([url, body]) => (await fetch(url, { method: 'POST', mode: 'no-cors', body })).type,
    [`${base}/v1/jobs`, body],
  );
  assert.equal(kind, 'opaque');
  assert.equal((await call('GET', 'jobs/from-elsewhere')).status, 404);
});

test('a blocked job links to the one that it waits behind', async () => {
  const jobs = ['first', 'second'].map((id) => ({ id, queue, type: 'ordered', order_key: markup, payload: `${id} edit` }));
  await call('POST', 'jobs', { jobs });
  await page.goto(base);
  await page.getByLabel('Job ID').fill('second');
  await page.getByLabel('Order key of the job').fill(markup);
  await page.getByRole('button', { name: 'Look up' }).click();
  await page.locator('#job dd', { hasText: 'blocked' }).waitFor();
  await page
    .locator('#job dd')
    .getByRole('button', { name: /~first$/ })
    .click();
  await page.locator('#job pre', { hasText: 'first edit' }).waitFor();
  assert.equal(await page.locator('#planted').count(), 0);
  await page.keyboard.press('Escape');
});
