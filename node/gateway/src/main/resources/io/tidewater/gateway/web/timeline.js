// The headline, which says how the present trouble began, and the list of incidents.
import { CAUSES, causePill } from './causes.js';
import { $, el, link, pill, redraw, row, typeName } from './dom.js';
import { clock, count, duration, plural } from './format.js';
import { showEpisodes } from './listings.js';
import { goesOn, past } from './past.js';
import { sum } from './trends.js';

const PAGE = 6;
const view = { incidents: [], now: 0, rows: PAGE };

const isIntended = ({ lead }) => CAUSES[lead.cause][1] === 'second';
const jobsOf = ({ episodes }) => sum(episodes.filter(goesOn), 'max_waiting');

/** Of those that go on, the one that holds up the most jobs. What a policy holds back comes last. */
export const headlineOf = (incidents) =>
  incidents.filter((each) => each.goesOn && each.lead).sort((a, b) => isIntended(a) - isIntended(b) || jobsOf(b) - jobsOf(a))[0];

export function showTimeline(incidents, now) {
  Object.assign(view, { incidents: incidents.toSorted((a, b) => b.goesOn - a.goesOn || b.from - a.from), now });
  const headline = headlineOf(incidents);
  if (past.error) say('', ['The history is not available'], past.error);
  else if (headline) sayHowItBegan(headline);
  else if (past.isLoaded) sayWhatWasLast();
  draw();
}

function say(tone, title, note) {
  $('#headline').className = tone;
  $('#headline h2').replaceChildren(...title);
  $('#headline p').textContent = note;
}

const when = (time) => `${clock(time, view.now)}, ${duration(Math.max(1000, view.now - time))} ago`;

function sayHowItBegan({ from, lead, episodes }) {
  const [, tone, meaning] = CAUSES[lead.cause];
  const runs = lead.cause === 'slow_handlers' ? ` Mean run time reached ${duration(lead.max_mean_run_us / 1000)}.` : '';
  const others = episodes.length > 1 ? ` At least ${plural(episodes.length - 1, 'more type')} followed.` : '';
  say(
    tone,
    [`Trouble began at ${when(from)}, with `, el('b', {}, lead.type), ` in ${lead.queue} `, causePill(lead.cause)],
    `${meaning}${runs}${others}`,
  );
}

/** Never in green, as the last sample may be older than a trouble that the figures below show. */
function sayWhatWasLast() {
  const [last] = view.incidents.toSorted((a, b) => b.to - a.to);
  const what = last && (last.fault ?? `${last.lead.type} in ${last.lead.queue}: ${CAUSES[last.lead.cause][0].toLowerCase()}`);
  const since = past.samples[0]?.time_ms ?? view.now;
  if (!last) say('', ['No incident on record'], `The history goes back to ${clock(since, view.now)}.`);
  else if (last.goesOn) say('bad', [`Trouble began at ${when(last.from)}`], `${what}.`);
  else say('', [`The last incident ended at ${when(last.to)}`], `${what}.`);
}

function draw() {
  const { incidents, rows } = view;
  redraw($('#incidents tbody'), incidents.slice(0, rows).map(rowOf));
  $('#incidents-shown').textContent = `${Math.min(rows, incidents.length)} of ${plural(incidents.length, 'incident')}`;
  $('#more-incidents').hidden = incidents.length <= rows;
}

function rowOf({ from, to, goesOn, fault, lead, episodes }) {
  const began = clock(from, view.now);
  const lasted = goesOn ? el('b', {}, `${duration(Math.max(1000, view.now - from))} so far`) : to > from ? duration(to - from) : 'briefly';
  if (fault) return row(`${from} ${fault}`, el('b', {}, 'The cluster'), pill(fault, 'bad'), began, lasted, '', '', '');
  return row(
    `${from} ${lead.queue} ${lead.type}`,
    typeName(lead),
    causePill(lead.cause),
    began,
    lasted,
    link(plural(episodes.length, 'type'), () => showEpisodes(episodes, view.now)),
    count(lead.max_waiting),
    duration(Math.max(...episodes.map((each) => each.max_age_ms))),
  );
}

$('#more-incidents').onclick = () => {
  view.rows += 50;
  draw();
};
