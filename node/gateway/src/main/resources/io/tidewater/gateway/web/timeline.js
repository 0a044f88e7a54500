// The headline, which says how the present trouble began, and the list of incidents.
import { CAUSES, causePill, isPolicy } from './causes.js';
import { $, el, link, offerMore, pill, redraw, row, typeName } from './dom.js';
import { clock, count, duration, plural } from './format.js';
import { showEpisodes } from './listings.js';
import { past } from './past.js';

const PAGE = 6;
const view = { incidents: [], now: 0, rows: PAGE };

/** What stops everyone comes first, and what a policy holds back last. */
const GRAVEST_FIRST = ['outage', 'disk', 'types', 'node', 'policy', 'quota'];
const rankOf = ({ kind, presentCause }) => GRAVEST_FIRST.indexOf(kind ?? (isPolicy(presentCause) ? 'policy' : 'types'));

/** Of those that go on, the gravest, and among equals the one that affects the most jobs. A full disk gives way to what filled it. */
export function headlineOf(incidents) {
  const open = incidents.filter((each) => each.goesOn).sort((a, b) => rankOf(a) - rankOf(b) || (b.jobs ?? 0) - (a.jobs ?? 0));
  return open.find((each) => open[0].kind === 'disk' && each.holdsTheDisk && each.from <= open[0].from) ?? open[0];
}

export function showTimeline(incidents, now) {
  Object.assign(view, { incidents: incidents.toSorted((a, b) => b.goesOn - a.goesOn || b.from - a.from), now });
  const headline = headlineOf(incidents);
  if (past.error) say('', ['The history is not available'], past.error);
  else if (headline?.fault) sayFaults(headline);
  else if (headline) sayHowItBegan(headline);
  else if (past.isLoaded) sayWhatWasLast();
  draw();
}

function say(tone, title, note) {
  $('#headline').className = tone;
  $('#headline h2').replaceChildren(...title);
  $('#headline p').textContent = past.isPartial ? `${note} The history may have gaps, as a node that keeps it is not answering.` : note;
}

const when = (time) => `${clock(time, view.now)}, ${duration(Math.max(1000, view.now - time))} ago`;

const openFaults = () => view.incidents.filter((each) => each.goesOn && each.fault).slice(0, PAGE);

function sayFaults({ from }) {
  const faults = openFaults().map(({ fault }) => `${fault}.`);
  say('bad', [`Trouble began at ${when(from)}`], faults.join(' '));
}

function sayHowItBegan({ from, lead, presentCause, typeCount }) {
  const [, tone, meaning] = CAUSES[presentCause];
  const first = [presentCause, 'none', 'unknown'].includes(lead.cause)
    ? ''
    : ` The first cause was: ${CAUSES[lead.cause][0].toLowerCase()}.`;
  const runs = lead.cause === 'slow_handlers' ? ` Mean run time reached ${duration(lead.max_mean_run_us / 1000)}.` : '';
  const others = typeCount > 1 ? ` At least ${plural(typeCount - 1, 'more type')} followed.` : '';
  const faults = openFaults().map(({ fault, from }) => ` ${fault} since ${clock(from, view.now)}.`);
  say(
    faults.length > 0 ? 'bad' : tone,
    [`Trouble began at ${when(from)}, with `, el('b', {}, lead.type), ` in ${lead.queue} `, causePill(presentCause)],
    `${meaning}${first}${runs}${others}${faults.join('')}`,
  );
}

/** Never in green, as the last sample may be older than a trouble that the figures below show. */
function sayWhatWasLast() {
  const [last] = view.incidents.toSorted((a, b) => b.to - a.to);
  const what = last && (last.fault ?? `${last.lead.type} in ${last.lead.queue}: ${CAUSES[last.lead.cause][0].toLowerCase()}`);
  const since = past.samples[0]?.time_ms ?? view.now;
  if (!last) say('', ['No incident on record'], `The history goes back to ${clock(since, view.now)}.`);
  else say('', [`The last incident ended at ${when(last.to)}`], `${what}.`);
}

function draw() {
  const { incidents, rows } = view;
  redraw($('#incidents tbody'), incidents.slice(0, rows).map(rowOf));
  $('#incidents-shown').textContent = `${Math.min(rows, incidents.length)} of ${plural(incidents.length, 'incident')}`;
  offerMore($('#more-incidents'), incidents.length > rows);
}

function rowOf({ from, to, goesOn, fault, lead, presentCause, episodes, typeCount }) {
  const began = clock(from, view.now);
  const lasted = goesOn ? el('b', {}, `${duration(Math.max(1000, view.now - from))} so far`) : to > from ? duration(to - from) : 'briefly';
  if (fault) return row(`${from} ${fault}`, el('b', {}, 'The cluster'), pill(fault, 'bad'), began, lasted, '', '', '');
  return row(
    `${from} ${lead.queue} ${lead.type}`,
    typeName(lead),
    causePill(goesOn && ['none', 'unknown'].includes(lead.cause) ? presentCause : lead.cause),
    began,
    lasted,
    link(plural(typeCount, 'type'), () => showEpisodes(episodes, view.now)),
    count(lead.max_waiting),
    duration(Math.max(...episodes.map((each) => each.max_age_ms))),
  );
}

$('#more-incidents').onclick = () => {
  view.rows += 50;
  draw();
};
