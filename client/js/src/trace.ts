import { AsyncLocalStorage } from 'node:async_hooks';

const HEADERS_MAX = 16;
const HEADER_BYTES_MAX = 8192;
const NAMES = ['traceparent', 'tracestate'];

/** Where every copy of OpenTelemetry's API finds the process's set-up, so the client needs no copy of its own. */
const REGISTRY = Symbol.for('opentelemetry.js.api.1');

type Headers = Record<string, string>;

interface Registry {
  context?: { active(): unknown };
  propagation?: { inject(context: unknown, carrier: Headers, setter: { set: typeof Reflect.set }): void };
}

/** Runs work that many callers share outside the trace of whichever came first. */
export const outsideTraces = AsyncLocalStorage.snapshot();

/** Adds the caller's trace, if the headers name none and it fits. */
export function withTrace(headers: Headers | undefined): Headers | undefined {
  const { context, propagation }: Registry = Reflect.get(globalThis, REGISTRY) ?? {};
  if (!context || !propagation || NAMES.some((name) => headers?.[name] !== undefined)) return headers;
  const carrier: Headers = {};
  propagation.inject(context.active(), carrier, Reflect);
  const all = [...Object.entries(headers ?? {}), ...Object.entries(carrier).filter(([name]) => NAMES.includes(name))];
  const fits = all.length <= HEADERS_MAX && Buffer.byteLength(all.flat().join('')) <= HEADER_BYTES_MAX;
  return fits && typeof (headers ?? {}) === 'object' ? Object.fromEntries(all) : headers;
}
