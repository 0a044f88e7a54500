const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const round = (value) => (value < 10 ? Number(value.toFixed(1)) : Math.round(value)).toLocaleString('en');

export const count = (value) => (value < 10_000 ? round(value) : compact.format(value));
export const plural = (value, noun) => `${value.toLocaleString('en')} ${noun}${value === 1 ? '' : 's'}`;

export function duration(ms) {
  const units = [
    [86_400_000, 2, 'd'],
    [3_600_000, 1.5, 'h'],
    [60_000, 2, 'min'],
    [1000, 1, 's'],
  ];
  const [size, , name] = units.find(([size, least]) => ms >= size * least) ?? [1, 0, 'ms'];
  return `${round(ms / size)} ${name}`;
}

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return `${round(value / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

/** A local time of day, with its date if it was long before `now`. */
export function clock(time, now = time) {
  const date = now - time > 12 * 3_600_000 ? { day: 'numeric', month: 'short' } : {};
  return new Date(time).toLocaleString('en-GB', { ...date, hour: '2-digit', minute: '2-digit', second: '2-digit' });
}

export const dateAndTime = (time) => new Date(time).toLocaleString('en-GB', { dateStyle: 'medium', timeStyle: 'medium' });
