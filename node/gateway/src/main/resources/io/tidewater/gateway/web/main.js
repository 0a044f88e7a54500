import { call, isSigningIn } from './api.js';
import { showCharts } from './charts.js';
import { showCluster, showHealth } from './cluster.js';
import { followDead } from './dead.js';
import { duration } from './format.js';
import { clusterIncidents, typeIncidents } from './incidents.js';
import { chartPoints, followPast, forgetPast, past } from './past.js';
import { showSummary } from './summary.js';
import { followTenants } from './tenants.js';
import { headlineOf, showTimeline } from './timeline.js';
import { Trends } from './trends.js';
import { doubtTypes, showTypes } from './types.js';

const SILENCE_MS = 3000;

/** Nodes' times differ by less than this, and answers come in order. */
const SET_BACK_MS = 1000;
let trends = new Trends();
let latestTime = -Infinity;

// Redrawing between a press and its release would swallow the click.
let pressed = false;
addEventListener('pointerdown', () => (pressed = true));
for (const end of ['pointerup', 'pointercancel', 'pointermove']) addEventListener(end, (event) => (pressed = event.buttons > 0));

let shownAt;

function showStale(reason) {
  showHealth('Not updating', 'bad', [reason, ...(shownAt ? [`What is shown is ${duration(Date.now() - shownAt)} old.`] : [])]);
  if (!pressed) doubtTypes();
  document.body.className = 'stale';
}

function showPast({ time_ms, types }) {
  const incidents = [...typeIncidents(past.episodes, types), ...clusterIncidents(past.samples)];
  showCharts(chartPoints(trends.history), headlineOf(incidents)?.from);
  if (!pressed) showTimeline(incidents, time_ms);
}

async function refresh() {
  let tookMs = 0;
  const silence = setInterval(() => isSigningIn() || showStale('This node is not answering.'), SILENCE_MS);
  try {
    const stats = await call('GET', 'stats?types=true&partial=true');
    tookMs = performance.getEntriesByType('resource').findLast(({ name }) => name.includes('/stats?'))?.duration ?? 0;
    performance.clearResourceTimings();
    shownAt = Date.now();
    // An operator can set cluster time back, and what was seen before then lies in the future.
    if (stats.time_ms < latestTime - SET_BACK_MS) {
      trends = new Trends();
      forgetPast();
    }
    latestTime = stats.time_ms;
    trends.add(stats);
    showSummary(stats);
    showPast(stats);
    followPast().then((asked) => asked && showPast(stats));
    showCluster(stats);
    if (!pressed) showTypes(stats.types, stats.missing_shards.length === 0 && !stats.counts_lag);
    if (!pressed) followDead(stats);
    if (!pressed && stats.missing_shards.length === 0) followTenants();
    document.body.className = stats.missing_shards.length > 0 ? 'partial' : '';
  } catch ({ message }) {
    showStale(`This node gives no statistics: ${message}`);
  }
  clearInterval(silence);
  // A cluster that is slow to answer is asked less often.
  const restMs = Math.min(10_000, Math.max(1500, 5 * tookMs));
  setTimeout(refresh, document.hidden ? 10_000 : restMs);
}

refresh();
