import { $ } from './dom.js';
import { bytes, count, duration, plural } from './format.js';
import { isBehind, isNearlyFull, storesJobs, sum } from './trends.js';

const FORECAST_MS_MAX = 7 * 86_400_000;

function figure(id, value, note, tone = '') {
  const box = $(id);
  box.className = tone;
  box.querySelector('strong').textContent = value;
  Object.assign(box.querySelector('p'), { textContent: note, title: note });
}

export function showSummary(stats) {
  const { types } = stats;
  const behind = types.filter(isBehind).sort((a, b) => b.oldest_age_ms - a.oldest_age_ms);
  if (stats.missing_shards.length > 0) {
    for (const id of ['#waiting', '#oldest', '#clears', '#fills', '#dead-count']) figure(id, 'Unknown', 'a shard has no leader', 'bad');
    return;
  }
  figure('#waiting', count(sum(types, 'waiting')), `${count(sum(types, 'running'))} running, ${count(sum(types, 'delayed'))} delayed`);
  const failing = types.filter(({ cause }) => cause === 'failing' || cause === 'hung');
  const ageUnknown = types.filter((type) => type.age_unknown);
  if (ageUnknown.length > 0) {
    const least = behind.length > 0 ? `at least ${duration(behind[0].oldest_age_ms)} · ` : '';
    figure('#oldest', 'Unknown', `${least}${plural(ageUnknown.length, 'type')} of unknown age`, 'warn');
  } else if (behind.length === 0) {
    figure(
      '#oldest',
      'None',
      ...(failing.length ? [`${plural(failing.length, 'type')} failing or hung`, 'warn'] : ['no type is behind', 'good']),
    );
  } else {
    figure('#oldest', duration(behind[0].oldest_age_ms), `${behind[0].type} · ${plural(behind.length, 'type')} behind`, 'warn');
  }
  showClearing(stats, behind);
  showFilling(stats);
  figure('#dead-count', count(stats.dead), `in ${plural(types.filter((type) => type.dead > 0).length, 'type')}`, stats.dead ? 'bad' : '');
}

function showClearing({ clearsInMs, growthPerSecond, types, atQuota }, behind) {
  const stuck = types.filter((type) => type.stuck).sort((a, b) => b.oldest_age_ms - a.oldest_age_ms);
  const pace = `${growthPerSecond < 0 ? 'shrinking' : 'growing'} by ${count(Math.abs(growthPerSecond))} jobs a second`;
  if (stuck.length > 0) figure('#clears', 'Not clearing', `${stuck[0].type} · ${plural(stuck.length, 'type')} stuck`, 'warn');
  else if (types.some((type) => type.age_unknown)) figure('#clears', 'Unknown', 'some jobs behind order keys have no known age', 'warn');
  else if (behind.length === 0) figure('#clears', 'Clear', 'there is no backlog', 'good');
  else if (atQuota) figure('#clears', 'Not clearing', 'new jobs are refused until there is room', 'warn');
  else if (clearsInMs === undefined) figure('#clears', '–', 'measuring');
  else if (clearsInMs < Infinity) figure('#clears', duration(clearsInMs), pace);
  else figure('#clears', 'Not clearing', growthPerSecond > 0 ? pace : 'holding steady', 'warn');
}

function showFilling({ nodes, refusing, queue_quotas_only, atQuota }) {
  const share = (node) => node.disk_room_bytes / node.disk_quota_bytes;
  const [node] = nodes.filter(storesJobs).toSorted((a, b) => (a.fillsInMs ?? Infinity) - (b.fillsInMs ?? Infinity) || share(a) - share(b));
  if (!node) return;
  const full = nodes.find((other) => other.disk_room_bytes === 0);
  const note = `node ${node.id} has room for ${bytes(node.disk_room_bytes)} of jobs`;
  if (refusing && !queue_quotas_only) figure('#fills', 'Full', 'enqueues are refused', 'bad');
  else if (full) figure('#fills', 'Full', `node ${full.id} has no room`, 'bad');
  else if (atQuota) figure('#fills', 'Full', 'enqueues were refused in the last minute', 'bad');
  else if (node.fillsInMs < FORECAST_MS_MAX) figure('#fills', duration(node.fillsInMs), note, node.fillsInMs < 3_600_000 ? 'bad' : '');
  else if (isNearlyFull(node)) figure('#fills', 'Nearly full', note, 'warn');
  else if (node.fillsInMs === undefined) figure('#fills', '–', note);
  else figure('#fills', 'Not filling', note, 'good');
}
