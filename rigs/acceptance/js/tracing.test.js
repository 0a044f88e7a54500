// The Node.js client under OpenTelemetry's usual HTTP instrumentation.
import assert from 'node:assert/strict';
import { createRequire } from 'node:module';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { trace } from '@opentelemetry/api';
import { HttpInstrumentation } from '@opentelemetry/instrumentation-http';
import { InMemorySpanExporter, NodeTracerProvider, SimpleSpanProcessor } from '@opentelemetry/sdk-trace-node';
import { base, call } from './support.js';

const spans = new InMemorySpanExporter();
new NodeTracerProvider({ spanProcessors: [new SimpleSpanProcessor(spans)] }).register();
new HttpInstrumentation().enable();
const require = createRequire(`${process.env.TIDEWATER_PACKAGES}/`);
require('node:http');
const { Tidewater } = await import(require.resolve('@tidewater/client'));

const traced = (action) => trace.getTracer('web').startActiveSpan('request', { root: true }, (span) => action(span.spanContext().traceId));

async function headersOf(receipt) {
  const { id } = await receipt;
  const { headers = {} } = await call('GET', `jobs/${id}?queue=traced`);
  await call('DELETE', `jobs/${id}?queue=traced`);
  return headers;
}

test("each job of a batch has its own caller's trace, or none", async (t) => {
  const client = new Tidewater(base);
  t.after(() => client.close());
  const enqueue = (traceId) => [traceId, client.enqueue({ queue: 'traced', type: 't' })];
  const sent = [];
  for (let i = 0; i < 60; i++) {
    sent.push(i % 3 === 2 ? enqueue() : traced(enqueue));
    if (i % 10 === 9) await sleep(2);
  }
  for (const [traceId, receipt] of sent) assert.equal((await headersOf(receipt)).traceparent?.split('-')[1], traceId);
  const batches = spans.getFinishedSpans();
  assert.ok(batches.length > 0 && batches.every((span) => !span.parentSpanContext), "a batch is in no caller's trace");
});

test("a trace replaces none of a job's headers, and takes it past no limit", async (t) => {
  const client = new Tidewater(base);
  t.after(() => client.close());
  const many = Object.fromEntries(Array.from({ length: 16 }, (_, i) => [`h${i}`, 'x']));
  for (const headers of [{ traceparent: 'own' }, { tracestate: 'own' }, many, { h: 'é'.repeat(4090) }]) {
    assert.deepEqual(await headersOf(traced(() => client.enqueue({ queue: 'traced', type: 't', headers }))), headers);
  }
});
