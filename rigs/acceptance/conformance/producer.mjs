// The Node.js client's part in HttpProducersTest, which describes the commands.
import { createInterface } from 'node:readline';
import { Tidewater } from '@tidewater/client';

const [servers, queue, timeoutMs, mode] = process.argv.slice(2);
try {
  const client = new Tidewater(servers, { token: 'secret', timeoutMs: Number(timeoutMs), ca: mode === 'tls' ? 'none' : undefined });
  for await (const line of createInterface({ input: process.stdin })) {
    const [id, payload, ifRunning] = line.split(' ');
    client.enqueue({ queue, type: 't', id: id === '-' ? null : id, payload, ifRunning }).then(
      (receipt) => console.log('result', receipt.status, receipt.id),
      (error) => console.log('result', error.name, mode === 'explain' ? error.message : error.jobId),
    );
  }
  await client.close();
} catch (error) {
  console.log('result', error.name, error.code);
}
