import { pill } from './dom.js';

const MEND = 'Look at what the handler calls.';
const POLICY = 'Its own policy holds it back.';

/** Each is a label, a tone, and what it means to someone who has just been paged. */
export const CAUSES = {
  slow_handlers: ['Slow handlers', 'warn', `Its jobs began to take far longer than usual. ${MEND}`],
  workers_busy: ['Workers busy', 'warn', 'Every worker that handles it is occupied. More workers would help.'],
  workers_silent: [
    'Workers silent',
    'bad',
    'Its workers hold jobs and have stopped asking for more. They have died, or are full of long jobs. See that they run.',
  ],
  no_workers: ['No workers', 'bad', 'No worker that handles it is connected. Start one.'],
  rate_limit: ['Rate limit', 'second', POLICY],
  concurrency_limit: ['Concurrency limit', 'second', POLICY],
  paused: ['Paused', 'second', POLICY],
  tenant_limit: ['Tenant limit', 'second', POLICY],
  failing: ['Failing', 'bad', `Its jobs keep failing. ${MEND}`],
  hung: ['Hung handlers', 'bad', `Its running jobs do not come back. ${MEND} Workers that poll may also have died.`],
  slots_hung: ['Slots held by hung jobs', 'bad', "Other types' hung jobs hold its workers."],
  on_trial: ['On trial', 'warn', 'One of its jobs is overdue, and a few more are being tried.'],
  backed_off: ['Backed off', 'warn', `It completes more with fewer jobs at once. ${MEND}`],
  order_keys: ['Behind order keys', 'warn', 'Its jobs wait for earlier ones with the same order key. Look one up to see which.'],
  unknown: ['Unknown', 'warn', 'The cluster cannot tell at present what holds it back.'],
  none: ['Catching up', 'accent', 'Nothing holds it back.'],
};

export const isPolicy = (cause) => CAUSES[cause][2] === POLICY;
export const causePill = (cause) => pill(...CAUSES[cause]);
