// Finding and limiting a tenant, and the small things that tell a user what the page is doing.
import assert from 'node:assert/strict';
import { after, afterEach, before, beforeEach, test } from 'node:test';
import { base, call, hideHistory, launch, scriptStats } from './support.js';

const queue = 'tenanted';
const flood = '<b id="planted">/acme';
const floodPath = `tenants/${queue}/${encodeURIComponent(flood)}`;
let browser;
let page;
let errors;

before(async () => (browser = await launch()));
beforeEach(async () => {
  page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  errors = [];
  page.on('pageerror', (error) => errors.push(error.message));
  page.on('dialog', (dialog) => dialog.accept());
  await hideHistory(page);
});
afterEach(async () => {
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await page.close();
  await call('POST', 'purge', { queue });
  await call('POST', 'dead/delete', { queue });
  await call('DELETE', floodPath);
  assert.deepEqual(errors, []);
});
after(() => browser?.close());

const enqueue = (length, job) => call('POST', 'jobs', { jobs: Array.from({ length }, () => ({ queue, type: 'index', ...job })) });
const lease = async (wait_ms = 5000) => (await call('POST', 'leases', { queue, max: 100, wait_ms })).jobs;
const tenantRow = (name) => page.locator('#tenants tbody tr', { hasText: name });

async function failOne(job, outcome) {
  await enqueue(1, job);
  const [leased] = await lease();
  await call('POST', 'outcomes', { outcomes: [{ lease: leased.lease, action: 'fail', ...outcome }] });
}

test('the tenant that floods is found, limited, paused and resumed', async () => {
  await enqueue(9, { tenant: 'small' });
  await enqueue(600, { tenant: flood });
  await page.goto(base);
  await tenantRow(flood).getByRole('button', { name: '600' }).waitFor();
  assert.equal(await page.locator('#planted').count(), 0);

  await tenantRow(flood).getByRole('button', { name: 'Limits' }).click();
  await page.getByLabel('Jobs at once').fill('2');
  await page.getByRole('button', { name: 'Save' }).click();
  await tenantRow(flood).getByText('2 at once').waitFor();
  await tenantRow(flood).getByRole('button', { name: 'Pause' }).click();
  await page.locator('#done', { hasText: `Paused ${flood}` }).waitFor();

  const started = [];
  for (let jobs = await lease(); jobs.length > 0; jobs = await lease(1000)) started.push(...jobs);
  assert.deepEqual(
    started.map(({ tenant }) => tenant),
    Array(9).fill('small'),
  );
  await page.locator('#search').fill(queue);
  await page.locator('#types tbody tr', { hasText: 'Tenant limit' }).waitFor();

  await tenantRow(flood).getByRole('button', { name: 'Resume' }).click();
  await page.locator('#done', { hasText: 'Resumed' }).waitFor();
  assert.deepEqual(await call('GET', floodPath), { status: 200, queue, tenant: flood, paused: false, rate_per_s: null, concurrency: 2 });
});

test("a type's jobs are counted by tenant, and a tenant's failing ones are listed whole", async () => {
  await failOne({ id: 'broken', tenant: flood }, { error: 'no such table '.repeat(20), retry_in_ms: 3_600_000 });
  await enqueue(40, { tenant: flood });
  await enqueue(70, { tenant: 'other', type: 'mail' });
  await page.goto(base);
  await page.locator('#search').fill(`${queue}/index`);
  await page.locator('#types tbody').getByRole('button', { name: '40', exact: true }).click();
  await page.getByRole('button', { name: 'Count by tenant' }).click();
  await tenantRow(flood).getByRole('button', { name: '1', exact: true }).click();
  assert.equal(await tenantRow('other').count(), 0);

  await page.locator('#listing', { hasText: '1 job shown' }).getByRole('button', { name: 'broken' }).waitFor();
  assert.ok(await page.locator('#listing').evaluate((list) => list.scrollWidth <= list.clientWidth), 'the Due column is cut off');
});

test('a dead letter has the ID that it was given, and a look-up without its key says what is missing', async () => {
  await failOne({ id: 'ordered', order_key: 'room-1' }, { error: 'no', permanent: true });
  await page.goto(base);
  await page.locator('#search').fill(`${queue}/index`);
  await page.locator('#types tbody').getByRole('button', { name: '1', exact: true }).click();
  await page.locator('#dead').getByRole('button', { name: 'ordered', exact: true }).waitFor();

  await page.getByLabel('Job ID').fill('ordered');
  await page.getByRole('button', { name: 'Look up' }).click();
  await page.locator('#job', { hasText: 'If the job has an order key' }).waitFor();
});

test('a slow look-up says that it is under way, and a state is explained', async () => {
  let answer;
  const answered = new Promise((resolve) => (answer = resolve));
  await page.route(/v1\/jobs\/slow/, async (route) => route.fulfill({ json: await answered }));
  await page.goto(base);
  await page.getByLabel('Job ID').fill('slow');
  await page.getByRole('button', { name: 'Look up' }).click();
  await page.locator('#job', { hasText: 'Looking it up' }).waitFor();
  answer({ id: 'slow', queue, key: 'k', state: 'dispatched' });
  await page.locator('#job', { hasText: 'first second of running' }).waitFor();
});

test('a type whose only job died once does not stay failing', async () => {
  const counts = (dead) => ({ waiting: 0, delayed: 0, running: 0, enqueued: 1, completed: 0, failed: dead, dead, oldest_age_ms: 0 });
  const next = await scriptStats(
    page,
    (second) => ({ types: [{ queue, type: 'once', cause: second > 0 ? 'failing' : 'none', ...counts(second > 0 ? 1 : 0) }] }),
    50,
  );
  await next();
  assert.match(await page.locator('#types tbody').textContent(), /Failing/);
  while ((await next()) < 200);
  assert.match(await page.locator('#types tbody').textContent(), /Keeping up/);
});

test("a poll's size is not given as its worker's slots", async () => {
  await enqueue(1, {});
  await call('POST', 'leases', { queue, worker: 'poller', max: 3 });
  await page.goto(base);
  await page.locator('#show-workers').click();
  await page.locator('#listing tr', { hasText: 'poller' }).getByText('1; asks for 3 at a time').waitFor();
});

test('on a phone the way to the actions is said', async () => {
  await enqueue(1, {});
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(base);
  await page.locator('#types tbody tr').first().waitFor();
  assert.match(await page.locator('#types .bar').evaluate((bar) => getComputedStyle(bar, '::after').content), /Swipe/);
});

for (const colorScheme of ['light', 'dark']) {
  test(`every pill has a contrast of 4.5 or more (${colorScheme})`, async () => {
    await page.emulateMedia({ colorScheme });
    await page.goto(base);
    const contrasts = await page.evaluate(() => {
      const canvas = document.createElement('canvas').getContext('2d');
      const luminanceOf = (...layers) => {
        for (const colour of layers) Object.assign(canvas, { fillStyle: colour }).fillRect(0, 0, 1, 1);
        const linear = [...canvas.getImageData(0, 0, 1, 1).data].map((part) => ((part / 255 + 0.055) / 1.055) ** 2.4);
        return 0.2126 * linear[0] + 0.7152 * linear[1] + 0.0722 * linear[2] + 0.05;
      };
      return ['', 'accent', 'second', 'good', 'warn', 'bad'].flatMap((tone) =>
        [document.body, document.querySelector('#types')].map((behind) => {
          const style = getComputedStyle(behind.appendChild(Object.assign(document.createElement('span'), { className: `pill ${tone}` })));
          const ratio = luminanceOf(style.color) / luminanceOf(getComputedStyle(behind).backgroundColor, style.backgroundColor);
          return [tone, Math.max(ratio, 1 / ratio)];
        }),
      );
    });
    assert.deepEqual(
      contrasts.filter(([, contrast]) => contrast < 4.5),
      [],
    );
  });
}
