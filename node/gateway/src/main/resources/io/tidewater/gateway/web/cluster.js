import { $, el, pill } from './dom.js';
import { bytes, duration, plural } from './format.js';
import { isNearlyFull } from './trends.js';

const NODES_SHOWN = 12;
const SHARDS_SHOWN = 140;
const TROUBLES_SHOWN = 6;
const SEVERITY = { bad: 0, warn: 1, good: 2 };
const worstFirst = (a, b) => SEVERITY[a.tone] - SEVERITY[b.tone] || a.id - b.id;

export function showCluster(stats) {
  const nodes = [...stats.nodes.map(judgeNode), ...stats.silent_nodes.map((node) => ({ ...node, tone: 'bad', state: 'not answering' }))];
  const shards = judgeShards(stats);
  const unwell = (items) => items.filter(({ tone }) => tone !== 'good');
  const note = (items) => `${items.length - unwell(items).length} of ${items.length} well`;

  $('#nodes').replaceChildren(...nodes.sort(worstFirst).slice(0, NODES_SHOWN).map(nodeItem));
  $('#nodes-note').textContent = note(nodes);
  $('#shards').replaceChildren(...shards.sort(worstFirst).slice(0, SHARDS_SHOWN).map(shardItem));
  $('#shards-note').textContent = note(shards);

  const troubles = [
    ...(lacksMostNodes(stats) ? [describeDoubt(stats.nodes.length, nodes.length)] : []),
    ...(stats.restoring ? ['The cluster takes and starts no job until its restore ends'] : []),
    ...(stats.replaced ? ["A standby has taken this cluster's place, so it takes and starts no job"] : []),
    ...(stats.mirror && stats.mirror.state !== 'promoted' ? describeStandby(stats.mirror) : []),
    ...(stats.refusing ? [stats.refusal] : []),
    ...unwell(nodes).map((node) => `Node ${node.id} (${node.address}): ${node.state}`),
    ...(stats.missing_shards.length
      ? [`The types below lack the jobs of ${plural(stats.missing_shards.length, 'shard')} with no leader`]
      : []),
    ...(stats.counts_lag ? ['The counts may be out of date, as a shard has yet to count its jobs on disk'] : []),
    ...[...Map.groupBy(unwell(shards), (shard) => shard.state)].map(
      ([state, alike]) => `${alike.length > 1 ? plural(alike.length, 'shard') : alike[0].name}: ${state}`,
    ),
  ];
  if (troubles.length === 0) showHealth(`${plural(nodes.length, 'node')}, all well`, 'good', []);
  else if (lacksMostNodes(stats)) showHealth('Cut off from most nodes', 'bad', troubles);
  else if (stats.refusing) showHealth('Refusing enqueues', 'bad', troubles);
  else if (unwell([...nodes, ...shards]).length === 0 && stats.counts_lag) showHealth('Counts lag', 'warn', troubles);
  else showHealth(`${plural(unwell(nodes).length, 'node')} and ${plural(unwell(shards).length, 'shard')} unwell`, 'bad', troubles);
}

/** A node cannot tell its own isolation from the loss of its peers. */
const lacksMostNodes = ({ nodes, silent_nodes }) => silent_nodes.length > 0 && silent_nodes.length >= nodes.length;

const describeDoubt = (heard, all) =>
  `This page covers only ${heard} of ${all} nodes. The others may be serving, so open the dashboard of one of them before you act`;

export function showHealth(text, tone, troubles) {
  Object.assign($('#health'), { textContent: text, className: `pill ${tone}` });
  const more = troubles.length > TROUBLES_SHOWN ? [`and ${troubles.length - TROUBLES_SHOWN} more`] : [];
  $('#troubles').replaceChildren(...[...troubles.slice(0, TROUBLES_SHOWN), ...more].map((trouble) => el('li', {}, trouble)));
}

function judgeNode(node) {
  if (!node.ready) return { ...node, tone: 'warn', state: 'not ready' };
  if (node.clock_gap_ms) return { ...node, tone: 'warn', state: `cluster time off by ${duration(Math.abs(node.clock_gap_ms))}` };
  if (node.clock_error_ms) return { ...node, tone: 'warn', state: `clock off by ${duration(Math.abs(node.clock_error_ms))}` };
  if (node.disk_room_bytes === 0) return { ...node, tone: 'bad', state: 'no room for jobs' };
  if (isNearlyFull(node)) return { ...node, tone: 'warn', state: 'disk nearly full' };
  return { ...node, tone: 'good', state: 'ready' };
}

function judgeShards({ nodes, missing_shards, copies }) {
  const replicas = Map.groupBy(
    nodes.flatMap((node) => node.replicas.map((replica) => ({ ...replica, node: node.id }))),
    ({ shard }) => shard,
  );
  return [...new Set([...replicas.keys(), ...missing_shards])].map((id) => {
    const own = replicas.get(id) ?? [];
    const name = id === 0 ? 'The control group' : `Shard ${id}`;
    const leader = own.find((replica) => replica.leading);
    const troubled = leader?.trouble ? leader : own.find((replica) => replica.trouble);
    if (!leader) return { id, name, tone: 'bad', state: troubled?.trouble ?? 'no leader' };
    if (troubled === leader) return { id, name, tone: 'warn', state: leader.trouble };
    if (troubled) return { id, name, tone: 'warn', state: `led by another node, but node ${troubled.node} says: ${troubled.trouble}` };
    if (own.length < copies) return { id, name, tone: 'warn', state: `${own.length} of ${copies} copies answer` };
    return { id, name, tone: 'good', state: `led by node ${leader.node}` };
  });
}

function nodeItem(node) {
  const meter = (label, value, max, className = '') =>
    max ? [el('label', {}, label, el('progress', { max, value, className }), el('span', {}, `${bytes(value)} / ${bytes(max)}`))] : [];
  return el(
    'li',
    {},
    el('p', {}, el('b', {}, `Node ${node.id}`), el('small', { title: node.zone ?? '' }, node.address ?? ''), pill(node.state, node.tone)),
    ...meter('Disk', node.disk_bytes, node.disk_quota_bytes, node.disk_room_bytes === 0 ? 'bad' : isNearlyFull(node) ? 'warn' : ''),
    ...meter('Dispatch', node.dispatch_bytes, node.dispatch_limit_bytes),
  );
}

const shardItem = ({ id, name, tone, state }) =>
  el('li', { className: `pill ${tone}`, title: `${name}: ${state}` }, id === 0 ? 'control' : id);

function describeStandby({ primary, lag_ms: lag, troubles }) {
  const progress = lag === undefined ? 'has no whole copy yet' : `is ${(lag / 1000).toFixed(1)} s behind`;
  return [`This standby of ${primary} takes and starts no job, and ${progress}`, ...troubles];
}
