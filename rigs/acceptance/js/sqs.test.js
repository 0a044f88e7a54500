import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { after, test } from 'node:test';
import { SQS } from '@aws-sdk/client-sqs';
import { Consumer } from 'sqs-consumer';
import { base, call } from './support.js';

process.env.AWS_EC2_METADATA_DISABLED = 'true';
const sqs = new SQS({ endpoint: base, region: 'us-east-1', credentials: { accessKeyId: 'dummy', secretAccessKey: 'dummy' } });
after(() => sqs.destroy());

test('the SDK sends, receives and deletes', async () => {
  const { QueueUrl } = await sqs.createQueue({ QueueName: randomUUID() });
  const MessageAttributes = { a: { DataType: 'String', StringValue: 'b' } };
  const { MessageId } = await sqs.sendMessage({ QueueUrl, MessageBody: 'é😀', MessageAttributes });
  const {
    Messages: [message],
  } = await sqs.receiveMessage({ QueueUrl, WaitTimeSeconds: 20, MessageAttributeNames: ['All'] });
  assert.deepEqual([message.MessageId, message.Body, message.MessageAttributes], [MessageId, 'é😀', MessageAttributes]);
  await sqs.deleteMessage({ QueueUrl, ReceiptHandle: message.ReceiptHandle });
  assert.equal((await call('GET', `jobs/${MessageId}`)).status, 404);
  assert.equal((await sqs.receiveMessage({ QueueUrl })).Messages, undefined);
  await assert.rejects(sqs.sendMessageBatch({ QueueUrl, Entries: [] }), { name: 'EmptyBatchRequest' });
});

test('sqs-consumer handles each message, and again after an error', async () => {
  const { QueueUrl } = await sqs.createQueue({ QueueName: randomUUID() });
  const bodies = Array.from({ length: 50 }, (_, i) => `m${i}`);
  for (let i = 0; i < bodies.length; i += 10) {
    await sqs.sendMessageBatch({ QueueUrl, Entries: bodies.slice(i, i + 10).map((body) => ({ Id: body, MessageBody: body })) });
  }
  const done = [];
  const consumer = Consumer.create({
    sqs,
    queueUrl: QueueUrl,
    batchSize: 10,
    terminateVisibilityTimeout: true,
    messageSystemAttributeNames: ['ApproximateReceiveCount'],
    handleMessage: async (message) => {
      if (message.Body === 'm7' && message.Attributes.ApproximateReceiveCount === '1') throw new Error('once');
      return message;
    },
  });
  let failures = 0;
  consumer.on('processing_error', () => failures++);
  await new Promise((resolve, reject) => {
    consumer.on('error', reject);
    consumer.on('message_processed', ({ Body }) => done.push(Body) === bodies.length && resolve());
    consumer.start();
  }).finally(() => consumer.stop({ abort: true }));
  assert.deepEqual([done.toSorted(), failures], [bodies.toSorted(), 1]);
});

test('sqs-consumer gets each group of a FIFO queue in order, also after errors', async () => {
  const Attributes = { FifoQueue: 'true', ContentBasedDeduplication: 'true' };
  const { QueueUrl } = await sqs.createQueue({ QueueName: `${randomUUID()}.fifo`, Attributes });
  const numbers = Array.from({ length: 60 }, (_, i) => i);
  for (let i = 0; i < numbers.length; i += 10) {
    const Entries = numbers.slice(i, i + 10).map((n) => ({ Id: `m${n}`, MessageBody: `${n}`, MessageGroupId: `g${n % 3}` }));
    await sqs.sendMessageBatch({ QueueUrl, Entries });
  }
  const done = { g0: [], g1: [], g2: [] };
  const consumer = Consumer.create({
    sqs,
    queueUrl: QueueUrl,
    batchSize: 10,
    terminateVisibilityTimeout: true,
    suppressFifoWarning: true,
    messageSystemAttributeNames: ['All'],
    handleMessage: async (message) => {
      if (message.Body % 7 === 0 && message.Attributes.ApproximateReceiveCount === '1') throw new Error('once');
      done[message.Attributes.MessageGroupId].push(Number(message.Body));
      return message;
    },
  });
  await new Promise((resolve, reject) => {
    consumer.on('error', reject);
    consumer.on('message_processed', () => Object.values(done).flat().length === numbers.length && resolve());
    consumer.start();
  }).finally(() => consumer.stop({ abort: true }));
  const sentTo = (group) => numbers.filter((n) => n % 3 === group);
  assert.deepEqual(done, { g0: sentTo(0), g1: sentTo(1), g2: sentTo(2) });
});
