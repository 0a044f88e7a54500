// Whether a click hit the row that its user meant. Rows move as the page follows the cluster.

/** About how long a finger takes to reach what the eye has chosen. */
const REACH_MS = 800;

const rowOf = ({ target }) => target.closest('tr');
const nameOf = (row) => row?.key && `${row.closest('[id]').id} ${row.key}`;

let pointedAt;
addEventListener('pointermove', (event) => (pointedAt = rowOf(event)?.key));

/** A finger shows no aim before it lands, so each row's place is followed instead. */
let places = new Map();
new MutationObserver(() => {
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

export function isAimed(event) {
  if (event.detail > 1) return false;
  if (event.pointerType === 'mouse') return rowOf(event)?.key === pointedAt;
  return !(event.pointerType && landedAt - places.get(nameOf(rowOf(event)))?.movedAt < REACH_MS);
}
