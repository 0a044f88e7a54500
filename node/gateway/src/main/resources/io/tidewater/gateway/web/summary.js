import { drawChart } from './chart.js';
import { $ } from './dom.js';
import { bytes, count, duration, plural } from './format.js';
import { isBehind, sum } from './trends.js';

const FORECAST_MS_MAX = 7 * 86_400_000;

function figure(id, value, note, tone = '') {
  const box = $(id);
  box.className = tone;
  box.querySelector('strong').textContent = value;
  box.querySelector('p').textContent = note;
}

export function showSummary(stats, history) {
  const { types } = stats;
  const behind = types.filter(isBehind).sort((a, b) => b.oldest_age_ms - a.oldest_age_ms);
  if (stats.missing_shards.length > 0) {
    for (const id of ['#waiting', '#oldest', '#clears', '#fills', '#dead-count']) figure(id, 'Unknown', 'a shard has no leader', 'bad');
    return;
  }
  figure('#waiting', count(sum(types, 'waiting')), `${count(sum(types, 'running'))} running, ${count(sum(types, 'delayed'))} delayed`);
  if (behind.length === 0) {
    figure('#oldest', 'None', 'every type is keeping up', 'good');
  } else {
    figure('#oldest', duration(behind[0].oldest_age_ms), `${behind[0].type} · ${plural(behind.length, 'type')} behind`, 'warn');
  }
  showClearing(stats, behind.length > 0);
  showFilling(stats.nodes.filter((node) => node.disk_quota_bytes > 0));
  figure('#dead-count', count(stats.dead), `in ${plural(types.filter((type) => type.dead > 0).length, 'type')}`, stats.dead ? 'bad' : '');

  drawChart($('#rate-chart'), history, [['enqueued', 'in', 'second'], ['completed', 'done', 'accent'], ['failed', 'failed', 'bad']], count);
  drawChart($('#backlog-chart'), history, [['waiting', 'waiting', 'accent'], ['delayed', 'delayed', 'second']], count);
  drawChart($('#age-chart'), history, [['oldest', 'age', 'warn']], duration);
}

function showClearing({ clearsInMs, growthPerSecond }, anyBehind) {
  if (!anyBehind) figure('#clears', 'Clear', 'there is no backlog', 'good');
  else if (clearsInMs === undefined) figure('#clears', '–', 'measuring');
  else if (clearsInMs < Infinity) figure('#clears', duration(clearsInMs), `shrinking by ${count(-growthPerSecond)} jobs a second`);
  else figure('#clears', 'Not clearing', growthPerSecond ? `growing by ${count(growthPerSecond)} jobs a second` : 'holding steady', 'warn');
}

function showFilling(nodes) {
  const share = (node) => node.disk_bytes / node.disk_quota_bytes;
  const [node] = nodes.toSorted((a, b) => (a.fillsInMs ?? Infinity) - (b.fillsInMs ?? Infinity) || share(b) - share(a));
  if (!node) return;
  const note = `node ${node.id} uses ${bytes(node.disk_bytes)} of ${bytes(node.disk_quota_bytes)}`;
  if (node.fillsInMs === undefined) figure('#fills', '–', note);
  else if (node.fillsInMs < FORECAST_MS_MAX) figure('#fills', duration(node.fillsInMs), note, node.fillsInMs < 3_600_000 ? 'bad' : '');
  else figure('#fills', 'Not filling', note, share(node) > 0.8 ? 'warn' : 'good');
}
