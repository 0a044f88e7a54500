import assert from 'node:assert/strict';
import { execSync } from 'node:child_process';
import { chromium } from 'playwright-core';

export const base = process.env.TIDEWATER_HTTP;
assert.match(base ?? '', /^http:\/\/127\.0\.0\.1:\d+$/, 'TIDEWATER_HTTP must be a node on loopback');

export async function call(method, path, body) {
  const response = await fetch(`${base}/v1/${path}`, { method, body: JSON.stringify(body) });
  const reply = await response.json();
  if (reply.error?.code === 'bound_required') return call(method, path, { ...body, to_ms: reply.error.to_ms });
  return { status: response.status, ...reply };
}

/** A browser that can reach nothing but loopback. */
export const launch = () =>
  chromium.launch({
    executablePath: process.env.CHROMIUM ?? execSync('command -v chromium', { encoding: 'utf8' }).trim(),
    args: [
      '--disable-gpu',
      '--disable-quic',
      '--disable-background-networking',
      '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1',
    ],
  });

/** Earlier tests' incidents would move the page about as they come and go. */
export const hideHistory = (page) => page.route(/v1\/history/, (route) => route.fulfill({ json: { samples: [], episodes: [] } }));

/** `at` gives the statistics of each second. Resolves to a function that draws the next, `stepSeconds` later. */
export async function scriptStats(page, at, stepSeconds = 4) {
  const real = await call('GET', 'stats?types=true');
  let second = 0;
  await page.addInitScript(() => {
    const wait = setTimeout;
    window.setTimeout = (action, ms) => (action.name === 'refresh' ? (window.refresh = action) : wait(action, ms));
  });
  await page.route(/v1\/stats/, (route) => {
    const { room = 500 * 2 ** 20, ...stats } = at(second);
    const nodes = real.nodes.map((node) => ({ ...node, disk_room_bytes: room, ...stats.node }));
    return route.fulfill({ json: { ...real, nodes, time_ms: 1e12 + 1000 * second, ...stats } });
  });
  await page.goto(base);
  await page.locator('#nodes li').first().waitFor();
  return async () => {
    second += stepSeconds;
    await page.evaluate(() => window.refresh());
    return second;
  };
}
