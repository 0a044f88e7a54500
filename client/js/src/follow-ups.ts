import type { Outcome } from './errors.js';

const COUNT_MAX = 100;
const BYTES_MAX = 1 << 20;

/** Far more than a valid job's other fields take. */
const NAMES_BYTES_MAX = 64 << 10;

/** The failure for follow-ups that no cluster takes. A refusal of their request's size would pass for a proxy's. */
export function failureOfOversized(followUps: readonly object[]): Outcome | undefined {
  if (followUps.length > COUNT_MAX) return failure(`enqueue must have at most ${COUNT_MAX} jobs, got ${followUps.length}`);
  let bytes = 0;
  for (const followUp of followUps) {
    const { payload, payload_base64 = '', headers, ...names } = followUp as Record<string, unknown>;
    if (bytesOf(names) > NAMES_BYTES_MAX) return failure('enqueue has a job whose names are too long');
    bytes += bytesOf(payload) + Buffer.byteLength(String(payload_base64), 'base64') + bytesOf(headers);
  }
  return bytes > BYTES_MAX ? failure(`enqueue must have at most ${BYTES_MAX} bytes of payloads and headers, got ${bytes}`) : undefined;
}

const failure = (error: string): Outcome => ({ action: 'fail', error });

function bytesOf(value: unknown): number {
  if (typeof value === 'string') return Buffer.byteLength(value);
  return Object.entries(value ?? {}).reduce((sum, [name, each]) => sum + bytesOf(name) + bytesOf(each), 0);
}
