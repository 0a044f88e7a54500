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
