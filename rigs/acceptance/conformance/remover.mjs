// The Node.js client's part in HttpRemovalsTest.
import { Tidewater } from '@tidewater/client';

const [servers, queue, action] = process.argv.slice(2);
const client = new Tidewater(servers);
const say = (removed) => console.log(`removed ${Number(removed)}`);
if (action === 'purge') {
  say(await client.purge({ queue }));
} else if (action === 'delete') {
  say(await client.deleteDead({ queue, type: 't' }));
} else {
  await client.enqueue({ type: 't', id: '..', queue });
  const { key } = await client.lookUp('..', { queue });
  say(await client.cancel('..', { queue, key }));
  await client.enqueue({ type: 't', id: '..', queue });
  say(await client.cancel('..', { queue, key }));
  say(await client.cancel('..', { queue }));
  say(await client.cancel('a/b?', { queue }));
}
await client.close();
