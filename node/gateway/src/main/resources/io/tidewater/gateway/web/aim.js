// Whether a click hit the row that its user meant. Rows move as the page follows the cluster.

/** About how long a finger takes to reach what the eye has chosen. */
const REACH_MS = 800;

const REFLOW_MS = 100;
const NOTICE_MS = 3000;

const rowOf = ({ target }) => target.closest('tr');
const nameOf = (row) => row?.key && `${row.closest('[id]').id} ${row.key}`;

let pointer;
let pointedAt;
addEventListener('pointermove', (event) => {
  pointer = event;
  pointedAt = rowOf(event)?.key;
});

/** Scrolling aims as moving does, unless it is the page that has shrunk or grown under the pointer. */
let resizedAt = -Infinity;
addEventListener('scroll', () => {
  if (!pointer || performance.now() - resizedAt < REFLOW_MS) return;
  pointedAt = document.elementFromPoint(pointer.clientX, pointer.clientY)?.closest('tr')?.key;
});

/** A finger shows no aim before it lands, so each row's place is followed instead. */
let places = new Map();
let height;
new MutationObserver(() => {
  if (height !== document.body.scrollHeight) resizedAt = performance.now();
  height = document.body.scrollHeight;
  const earlier = places;
  const taken = new Set([...earlier.values()].map(({ top }) => top));
  places = new Map();
  for (const row of document.querySelectorAll('main tbody tr')) {
    const top = Math.round(row.getBoundingClientRect().top + scrollY);
    const was = earlier.get(nameOf(row));
    const stays = was && Math.abs(was.top - top) <= 1;
    places.set(nameOf(row), stays ? was : { top, movedAt: was || taken.has(top) ? performance.now() : -Infinity });
  }
}).observe(document.querySelector('main'), { childList: true, subtree: true });

let landedAt;
addEventListener('pointerdown', () => (landedAt = performance.now()));

function hitsItsRow(event) {
  if (event.pointerType === 'mouse') return rowOf(event)?.key === pointedAt;
  return !(event.pointerType && landedAt - places.get(nameOf(rowOf(event)))?.movedAt < REACH_MS);
}

let noticeTimer;

/** Tells the user of a click that is not, who can then repeat it. */
export function isAimed(event) {
  if (hitsItsRow(event)) return event.detail <= 1;
  pointedAt = rowOf(event)?.key;
  const notice = document.querySelector('#missed');
  notice.showPopover();
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => notice.hidePopover(), NOTICE_MS);
  return false;
}
