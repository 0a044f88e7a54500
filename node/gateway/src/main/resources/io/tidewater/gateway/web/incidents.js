// Tells the history as incidents: the types that fell behind together, and the cluster's own faults.
import { goesOn, SAMPLE_MS } from './past.js';
import { keyOf, sum } from './trends.js';

/** Such a type can hold up others. */
const CULPRITS = new Set(['slow_handlers', 'hung', 'backed_off']);

/** Such a type may have been held up by others. */
const CASUALTIES = new Set(['workers_busy', 'workers_silent', 'slots_hung', 'on_trial', 'none', 'unknown']);

/** Troubles that begin this close together are one. */
const TOGETHER_MS = 60_000;

/** It takes a few of a type's jobs to tell that it is slow. */
const DIAGNOSIS_MS = 30_000;

/** Jobs wait behind order keys in health too, so that never explains a trouble that comes later. */
const isOwnFault = ({ cause }) => !CASUALTIES.has(cause) && cause !== 'order_keys';

/** Adds the one `cause` that best explains it. A type whose own fault came long after it fell behind dates from then. */
function diagnose(episode) {
  const end = episode.last_seen_at_ms;
  // A single sighting speaks only for an episode that is hardly longer.
  const isYoung = end - episode.began_at_ms <= DIAGNOSIS_MS;
  const lasting = episode.causes.filter(
    (each) => each.last_seen_at_ms > each.first_seen_at_ms || (isYoung && each.last_seen_at_ms === end),
  );
  const early = lasting.filter((each) => each.first_seen_at_ms - lasting[0].first_seen_at_ms <= DIAGNOSIS_MS);
  const own = early.find(isOwnFault);
  const prevails = (each) => each.last_seen_at_ms - each.first_seen_at_ms > end - each.last_seen_at_ms;
  const later = lasting.find((each) => isOwnFault(each) && prevails(each));
  if (!own && later) return { ...episode, cause: later.cause, began_at_ms: later.first_seen_at_ms };
  const glimpsed = episode.causes.length === 0 ? 'none' : isYoung ? episode.causes[0].cause : 'unknown';
  return { ...episode, cause: (own ?? early.at(-1))?.cause ?? glimpsed };
}

const isAboutSlots = ({ cause }) => CULPRITS.has(cause) || CASUALTIES.has(cause);
const endOf = (episodes) => Math.max(...episodes.map((each) => each.last_seen_at_ms));

function belongs(episode, group) {
  const isClose = episode.began_at_ms - group.at(-1).began_at_ms <= TOGETHER_MS;
  if (episode.queue !== group[0].queue || episode.began_at_ms > endOf(group)) return false;
  if (!isAboutSlots(episode)) return isClose && episode.cause === group[0].cause;
  const isSlowAlready = group.some((each) => CULPRITS.has(each.cause) && each.last_seen_at_ms >= episode.began_at_ms);
  return isAboutSlots(group[0]) && (isClose || isSlowAlready || CASUALTIES.has(episode.cause));
}

/** Of the culprits that came first, or of all if there is none, the one with the most jobs. */
function leadOf(episodes) {
  const culprits = episodes.filter(({ cause }) => CULPRITS.has(cause));
  const suspects = culprits.length > 0 ? culprits : episodes;
  return suspects
    .filter((each) => each.began_at_ms - suspects[0].began_at_ms <= SAMPLE_MS)
    .sort((a, b) => b.max_waiting - a.max_waiting)[0];
}

/** What was behind well before the lead is no doing of the lead's. */
function splitAtLead(group) {
  const lead = leadOf(group);
  const at = group.findIndex((each) => lead.began_at_ms - each.began_at_ms <= SAMPLE_MS);
  return at > 0 ? [group.slice(0, at), group.slice(at)] : [group];
}

/** Jobs that fail do not wait. */
const jobsHit = (episode, type) =>
  Math.max(episode.max_waiting, type?.cause === 'failing' ? Math.min(type.failed, type.dead + type.delayed) : 0);

/**
 * Each has its `episodes`, their `typeCount`, the `lead` with which it began, that type's `presentCause`, and how many `jobs` it
 * still affects. It `holdsTheDisk` if its types have most of the jobs' bytes.
 */
export function typeIncidents(episodes, types) {
  const present = new Map(types.map((type) => [keyOf(type), type]));
  const bytesOf = (group) =>
    sum(
      [...new Set(group.filter(goesOn).map(keyOf))].flatMap((key) => present.get(key) ?? []),
      'bytes',
    );
  const allBytes = sum(types, 'bytes');
  const groups = [];
  for (const episode of episodes.map(diagnose).sort((a, b) => a.began_at_ms - b.began_at_ms)) {
    const group = groups.findLast((each) => belongs(episode, each));
    if (group) group.push(episode);
    else groups.push([episode]);
  }
  return groups.flatMap(splitAtLead).map((group) => ({
    from: group[0].began_at_ms,
    to: endOf(group),
    goesOn: group.some(goesOn),
    lead: leadOf(group),
    presentCause: (present.get(keyOf(leadOf(group))) ?? leadOf(group)).cause,
    jobs: group.filter(goesOn).reduce((total, each) => total + jobsHit(each, present.get(keyOf(each))), 0),
    holdsTheDisk: bytesOf(group) > allBytes / 2,
    episodes: group,
    typeCount: new Set(group.map(keyOf)).size,
  }));
}

/** Each has a `fault`, in words, and a `kind`: a silent `node`, an `outage` of shards, a full `disk`, or a queue's `quota`. */
export function clusterIncidents(samples) {
  const all = [];
  let open = new Map();
  for (const { time_ms, refusing, queue_quotas_only, partial, silent_nodes } of samples) {
    const refusal = queue_quotas_only ? ['Enqueues refused in a full queue', 'quota'] : ['Enqueues refused', 'disk'];
    const faults = new Map([
      ...(refusing ? [refusal] : []),
      ...silent_nodes.map((id) => [`Node ${id} not answering`, partial ? 'outage' : 'node']),
    ]);
    const before = open;
    open = new Map(faults.keys().map((fault) => [fault, before.get(fault) ?? { fault, from: time_ms }]));
    for (const [fault, incident] of open) {
      if (!before.has(fault)) all.push(incident);
      Object.assign(incident, { to: time_ms, kind: faults.get(fault), goesOn: time_ms === samples.at(-1).time_ms });
    }
  }
  return all;
}
